package org.ldfi.targets.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CodePinTest {
    private static final String LOCAL_START = "start: 'LIBRARIES=../library sh ../code/main.sh'";

    private static final String BUILD_ID = "build_id: echo 1";

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "system/src/a.py, true",
        "code/main.sh, true",
        "code/other.sh, true",
        "library/a.jar, true",
        "system/output.log, false",
        "code/other.py, false",
        "unrelated/a.py, false"
    })
    void onlyAChangeToTheServicesCodeInvalidatesResults(String name, boolean isCode) throws IOException {
        writeOldFile("code/main.sh");
        Path file = writeOldFile(name);
        CodePin running = createPin(LOCAL_START, "");
        assertThat(running.pinCode(directory.resolve("pin"), false)).isNull();

        Files.writeString(file, "new");

        assertThat(createPin(LOCAL_START, BUILD_ID).pinCode(directory.resolve("pin"), true))
                .isEqualTo(isCode ? file + " has changed" : null);
        if (isCode) {
            assertThatThrownBy(running::checkUnchanged).hasMessageContaining("during the campaign");
        }
    }

    @Test
    void resultsAreReusedOnlyWithABuildIdAndAPinOfThisRelease() throws IOException {
        Path pinFile = directory.resolve("pin");
        assertThat(createPin(LOCAL_START, BUILD_ID).pinCode(pinFile, true)).contains("another release");
        assertThat(createPin(LOCAL_START, "").pinCode(pinFile, false)).isNull();
        assertThat(createPin(LOCAL_START, "").pinCode(pinFile, true)).contains("build_id");
        assertThat(createPin(LOCAL_START, BUILD_ID).pinCode(pinFile, true)).isNull();
    }

    @Test
    void aDamagedPinInvalidatesResults() throws IOException {
        assertThat(createPin(LOCAL_START, BUILD_ID).pinCode(writeOldFile("pin"), true))
                .endsWith("is damaged");
    }

    private Path writeOldFile(String name) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.setLastModifiedTime(Files.writeString(file, "old"), FileTime.fromMillis(0));
    }

    private CodePin createPin(String service, String settings) throws IOException {
        return new CodePin(ServicesReader.parse(
                "version: 1\nrequest: {service: shop, path: /}\nservices: {shop: {" + service + "}}\n" + settings,
                "services.yaml",
                Files.createDirectories(directory.resolve("system"))));
    }
}
