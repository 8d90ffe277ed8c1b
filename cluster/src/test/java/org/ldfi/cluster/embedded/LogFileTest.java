package org.ldfi.cluster.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cluster.FileSyncs;
import org.ldfi.model.InputException;

class LogFileTest {
    private static final List<String> PAYLOADS = List.of("first", "second record", "third and last record");
    private static final int HEADER_BYTES = 12;

    @TempDir
    Path directory;

    @Test
    void aFileCutAtAnyByteKeepsItsWholeRecordsAndAcceptsNewOnes() throws IOException {
        byte[] bytes = writeLog();
        int previousCount = 0;
        for (int length = 0; length <= bytes.length; length++) {
            writeUnsyncedLog(Arrays.copyOf(bytes, length));
            List<String> recovered = new ArrayList<>();
            try (LogFile file = LogFile.open(getPath(), payload -> recovered.add(payload.toStringUtf8()))) {
                file.appendRecord(ByteString.copyFromUtf8("new"));
            }

            assertThat(recovered).isEqualTo(PAYLOADS.subList(0, recovered.size()));
            assertThat(recovered.size()).isGreaterThanOrEqualTo(previousCount);
            previousCount = recovered.size();
            recovered.add("new");
            assertThat(readLog()).isEqualTo(recovered);
        }
        assertThat(previousCount).isEqualTo(PAYLOADS.size());
    }

    /** Otherwise damage to an acknowledged record would look like a torn write after a power loss. */
    @Test
    void theMarkIsSyncedAfterTheRecordAndBeforeAnAppendReturns() throws IOException {
        try (LogFile file = LogFile.open(getPath(), payload -> {})) {
            assertThat(FileSyncs.listSyncedFiles(
                            getPath().getParent(), () -> file.appendRecord(ByteString.copyFromUtf8("new"))))
                    .containsExactly(getPath(), SyncMark.getPath(getPath()));
        }
    }

    @Test
    void aLastRecordWithUnwrittenBytesIsDroppedAfterACrash() throws IOException {
        byte[] bytes = writeLog();
        int endOffset = bytes.length - HEADER_BYTES;
        int startOffset = endOffset - PAYLOADS.get(2).length() - HEADER_BYTES;
        for (int offset = startOffset; offset + 8 <= endOffset; offset++) {
            byte[] torn = Arrays.copyOf(bytes, endOffset);
            Arrays.fill(torn, offset, offset + 8, (byte) 0);
            writeUnsyncedLog(torn);

            assertThat(readLog()).isEqualTo(PAYLOADS.subList(0, 2));
        }
    }

    @Test
    void aChangedByteInAnyRecordIsReportedAndTheFileIsLeftUnchanged() throws IOException {
        byte[] bytes = writeLog();
        for (int offset = 0; offset < bytes.length - HEADER_BYTES; offset++) {
            byte[] corrupt = bytes.clone();
            corrupt[offset] ^= 0x10;
            Files.write(getPath(), corrupt);

            assertThatThrownBy(this::readLog)
                    .isInstanceOf(InputException.class)
                    .hasMessageContaining(getPath().toString());
            assertThat(getPath()).hasBinaryContent(corrupt);
        }
    }

    @Test
    void aChangedByteInTheLastRecordIsReportedAfterAKill() throws IOException {
        byte[] bytes;
        try (LogFile file = LogFile.open(getPath(), payload -> {})) {
            file.appendRecord(ByteString.copyFromUtf8("acknowledged"));
            bytes = Files.readAllBytes(getPath());
        }
        bytes[bytes.length - HEADER_BYTES - 1] ^= 1;
        Files.write(getPath(), bytes);

        assertThatThrownBy(this::readLog).hasMessageContaining("corrupt");
    }

    @Test
    void syncedRecordsThatAreZeroedOrCutUpToTheEndAreReported() throws IOException {
        byte[] bytes = writeLog();
        for (int length = 0; length < bytes.length - HEADER_BYTES; length++) {
            byte[] cut = Arrays.copyOf(bytes, length);
            for (byte[] damaged : List.of(Arrays.copyOf(cut, bytes.length), cut)) {
                Files.write(getPath(), damaged);

                assertThatThrownBy(this::readLog).isInstanceOf(InputException.class);
                assertThat(getPath()).hasBinaryContent(damaged);
            }
        }
    }

    /** Releases before 0.4.0 wrote no sync mark. */
    @Test
    void zerosFromAPayloadToTheEndAreReportedWithoutASyncMark() throws IOException {
        byte[] bytes = writeLog();
        for (String payload : PAYLOADS) {
            int offset = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(payload);
            byte[] damaged = Arrays.copyOf(Arrays.copyOf(bytes, offset), bytes.length);
            writeUnsyncedLog(damaged);

            assertThatThrownBy(this::readLog).hasMessageContaining("corrupt");
            assertThat(getPath()).hasBinaryContent(damaged);
        }
    }

    @Test
    void aTornRecordAfterTheSyncedOnesIsDropped() throws IOException {
        byte[] bytes = writeLog();
        byte[] torn = Arrays.copyOf(bytes, bytes.length + 40);
        Arrays.fill(torn, bytes.length - HEADER_BYTES, torn.length, (byte) 7);
        Files.write(getPath(), torn);

        assertThat(readLog()).isEqualTo(PAYLOADS);
    }

    /** Writes what a crash leaves if no record is known to be synced. */
    private void writeUnsyncedLog(byte[] bytes) throws IOException {
        Files.write(getPath(), bytes);
        Files.write(directory.resolve("log.synced"), new byte[0]);
    }

    private Path getPath() {
        return directory.resolve("log");
    }

    private byte[] writeLog() throws IOException {
        try (LogFile file = LogFile.open(getPath(), payload -> {})) {
            for (String payload : PAYLOADS) {
                file.appendRecord(ByteString.copyFromUtf8(payload));
            }
        }
        return Files.readAllBytes(getPath());
    }

    private List<String> readLog() throws IOException {
        List<String> payloads = new ArrayList<>();
        LogFile.open(getPath(), payload -> payloads.add(payload.toStringUtf8())).close();
        return payloads;
    }
}
