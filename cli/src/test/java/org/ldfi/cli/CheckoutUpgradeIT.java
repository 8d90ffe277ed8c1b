package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckoutUpgradeIT {
    @Test
    void aBuiltCheckoutGeneratesItsSourcesAgainForANewVersion(@TempDir Path directory) throws Exception {
        Shell.createInCheckout(directory)
                .runCommand("""
                set -e
                mkdir copy
                (cd '%s' && cp -R --parents pom.xml .mvn core/pom.xml core/src/main/protobuf "$OLDPWD/copy")
                cd copy
                for version in 98 99; do
                  sed -i "0,/<version>.*</s//<version>$version</" pom.xml core/pom.xml
                  mvn -B -q --offline -f core/pom.xml io.github.ascopes:protobuf-maven-plugin:generate
                done
                """.formatted(Path.of("").toAbsolutePath()))
                .assertExitCode(ExitCode.OK);

        assertThat(directory.resolve("copy/core/target/generated-sources/protobuf-99"))
                .isNotEmptyDirectory();
    }
}
