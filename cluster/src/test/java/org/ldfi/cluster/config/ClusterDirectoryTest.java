package org.ldfi.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.cluster.launch.Addresses;
import org.ldfi.model.InputException;
import org.ldfi.targets.TargetSpec;

class ClusterDirectoryTest {
    private static final ClusterConfig CONFIG = new ClusterConfig(
            2,
            "id",
            Addresses.parseAll(List.of("a.example", "192.0.2.1:9000", "[::1]:9000"), 3),
            List.of(),
            ClusterConfig.DEFAULT_REPLACE_AFTER_MS,
            2,
            1,
            2,
            false,
            4096);

    private ClusterDirectory directory;

    @BeforeEach
    void createDirectory(@TempDir Path root) throws IOException {
        directory = new ClusterDirectory(root);
        directory.create(CONFIG);
    }

    @Test
    void aFileSavedWithAByteOrderMarkAndCrlfReadsTheSame() throws IOException {
        Path file = directory.getConfigFile();
        Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"));

        assertThat(directory.readConfig()).isEqualTo(CONFIG);
    }

    @ParameterizedTest
    @CsvSource({
        "worker_count, worker_cuont, worker_count",
        "9001, 9000, listed twice",
        "7400, 74000, outside 1..65535",
        "coordinator-1, ../x, letters",
        "'\"format_version\" : 2', '\"format_version\" : 3', format_version is 3",
    })
    void aMistakeIsReportedWithItsFileAndLine(String original, String replacement, String expectedCause)
            throws IOException {
        Path file = directory.getConfigFile();
        Files.writeString(file, readWithoutChecksum().replace(original, replacement));

        assertThatThrownBy(directory::readConfig)
                .isInstanceOf(InputException.class)
                .hasMessageFindingMatch("cluster.json:\\d+: ")
                .hasMessageContaining(expectedCause);
    }

    @Test
    void anUnknownKeyIsNamedWithoutAnInvalidLineNumber() throws IOException {
        Path file = directory.getConfigFile();
        Files.writeString(file, readWithoutChecksum().replaceFirst("\\{", "{\"remarks\": 1,"));

        assertThatThrownBy(directory::readConfig)
                .hasMessageContaining("remarks")
                .hasMessageNotContaining(":-1");
    }

    @Test
    void anEditedValueIsRefusedUntilTheChecksumIsDeleted() throws IOException {
        Path file = directory.getConfigFile();
        Files.writeString(file, Files.readString(file).replace("a.example", "b.example"));
        assertThatThrownBy(directory::readConfig).hasMessageContaining("delete the key 'checksum'");

        Files.writeString(file, readWithoutChecksum());
        assertThat(directory.readConfig().coordinators().get(0).host()).isEqualTo("b.example");
    }

    private String readWithoutChecksum() throws IOException {
        return Files.readString(directory.getConfigFile()).replaceFirst(",\\s*\"checksum\" : \"\\w+\"", "");
    }

    @Test
    void keysArePrivateAndAreNeverOverwrittenByASecondCluster() throws IOException {
        Path key = directory.getTlsDirectory().resolve("ca.key");
        String content = Files.readString(key);

        assertThatThrownBy(() -> directory.create(CONFIG)).isInstanceOf(InputException.class);
        assertThat(key).hasContent(content);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(key)))
                .isEqualTo("rw-------");
    }

    @Test
    void aTargetIsFoundByItsNameAlone() throws IOException {
        TargetRegistry registry = new TargetRegistry(directory);
        TargetSpec spec = TargetSpec.Command.of("true", Duration.ofSeconds(1));
        registry.registerTarget("checkout", spec);

        assertThat(registry.findSpec("checkout")).contains(spec);
        assertThat(registry.findSpec("other")).isEmpty();
        assertThatThrownBy(() -> registry.findSpec("../cluster")).isInstanceOf(InputException.class);
    }
}
