package org.ldfi.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncedFilesTest {
    @TempDir
    Path directory;

    @Test
    void aFailedWriteDoesNotChangeAnOverlappingOne() throws IOException {
        Path file = directory.resolve("file");

        SyncedFiles.writeFile(file, output -> {
            output.write('a');
            output.flush();
            assertThatThrownBy(() -> SyncedFiles.writeFile(file, unused -> {
                        throw new IOException("the disk is full");
                    }))
                    .hasMessage("the disk is full");
        });

        assertThat(file).hasContent("a");
        assertThat(directory.toFile().list()).containsExactly("file");
    }

    @Test
    void aNewFileDoesNotReplaceOneThatWasCreatedDuringItsWrite() {
        Path file = directory.resolve("file");

        assertThatThrownBy(() -> SyncedFiles.createPrivateFile(
                        file, unused -> SyncedFiles.createPrivateFile(file, output -> output.write('b'))))
                .isInstanceOf(FileAlreadyExistsException.class);

        assertThat(file).hasContent("b");
        assertThat(directory.toFile().list()).containsExactly("file");
    }

    @Test
    void onlyTheTemporaryFilesOfTheGivenFileAreDeleted() throws IOException {
        for (String name : new String[] {"file", "file.tmp", "file.1.tmp", "other.tmp"}) {
            Files.createFile(directory.resolve(name));
        }

        SyncedFiles.deleteTemporaryFiles(directory.resolve("file"));

        assertThat(directory.toFile().list()).containsExactlyInAnyOrder("file", "other.tmp");
    }
}
