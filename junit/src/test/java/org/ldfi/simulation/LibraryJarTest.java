package org.ldfi.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.ldfi.api.LocalCampaign;

/** The jar of ldfi-junit as a project gets it. It exists after {@code mvn package}, which scripts/test runs first. */
class LibraryJarTest {
    private static final Path JAR = Path.of(System.getProperty("ldfi.junitJar", "absent"));

    /** Uses no class outside the jar. */
    static final class Project {
        public static void main(String[] arguments) {
            System.out.print(new LocalCampaign(() -> new SimulationTarget(simulation -> simulation
                            .addService("billing", 1, context -> "ok")
                            .setClient(context -> context.call("billing", 50))))
                    .run()
                    .verdict());
        }
    }

    @Test
    @Timeout(300)
    void campaignNeedsNoLibraryOfTheProject() throws Exception {
        assumeTrue(Files.exists(JAR), "mvn package has not run");
        try (JarFile jar = new JarFile(JAR.toFile())) {
            assertThat(jar.stream().map(JarEntry::getName))
                    .filteredOn(name -> name.endsWith(".class"))
                    .allMatch(name -> name.startsWith("org/ldfi/"));
        }
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        JAR + File.pathSeparator + JAR.resolveSibling("test-classes"),
                        Project.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .endsWith("BUGS_FOUND");
    }
}
