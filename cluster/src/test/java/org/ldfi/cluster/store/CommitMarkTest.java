package org.ldfi.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cluster.FileSyncs;

class CommitMarkTest {
    @Test
    void onlyTheMarkOfAClusterOfOneIsSyncedWhenItAdvances(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("commit");
        try (CommitMark mark = new CommitMark(file)) {
            assertThat(FileSyncs.listSyncedFiles(directory, () -> mark.advanceMark(1, 1)))
                    .isEmpty();

            mark.syncEachAdvance();

            assertThat(FileSyncs.listSyncedFiles(directory, () -> mark.advanceMark(1, 2)))
                    .containsExactly(file);
            assertThat(FileSyncs.listSyncedFiles(directory, () -> mark.advanceMark(1, 2)))
                    .isEmpty();
        }
    }
}
