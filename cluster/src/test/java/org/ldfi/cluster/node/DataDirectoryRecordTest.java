package org.ldfi.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cluster.config.ClusterDirectory;

class DataDirectoryRecordTest {
    @Test
    void unmountedDirectoryIsNotReplacedByTheDefaultOne(@TempDir Path root) throws IOException {
        ClusterDirectory directory = new ClusterDirectory(root);
        Path defaultDirectory = Files.createDirectories(directory.getDataDirectory("coordinator-0"));
        DataDirectoryRecord record = new DataDirectoryRecord(directory, "coordinator-0");

        record.recordDataDirectory(root.resolve("volume"));
        assertThat(record.findDataDirectory()).isEqualTo(root.resolve("volume"));

        record.recordDataDirectory(defaultDirectory);
        assertThat(record.findDataDirectory()).isEqualTo(defaultDirectory);
    }
}
