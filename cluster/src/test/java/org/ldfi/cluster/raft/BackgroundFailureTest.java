package org.ldfi.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.campaign.LogStateMachine;
import org.ldfi.cluster.store.CommitMark;
import org.ldfi.cluster.store.LogPositions;
import org.ldfi.cluster.store.LogStore;

/** A write that fails on a background thread is reported to its owner. */
class BackgroundFailureTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Test
    void aFailedSyncOfTheCommitMarkIsReported(@TempDir Path directory) throws IOException {
        Files.createDirectories(directory.resolve("log"));
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        try (LogStore store = new LogStore(directory, null)) {
            CommitMark mark = store.openCommitMark();
            mark.advanceMark(1, 1);
            mark.close();
            try (Scrubber scrubber = new Scrubber(store, mark, failure::complete)) {
                scrubber.start(() -> 1);

                assertThat(failure).succeedsWithin(TIMEOUT).asString().contains("cannot sync the commit mark");
            }
        }
    }

    @Test
    void anErrorEndsItsSnapshotSoThatTheNextOneCanStart() {
        LogStateMachine.Snapshot snapshot = new LogStateMachine.Snapshot() {
            @Override
            public void writeTo(OutputStream output) {}

            @Override
            public void close() {
                throw new OutOfMemoryError("injected");
            }
        };
        try (SnapshotWriter writer = new SnapshotWriter()) {
            assertThat(writer.write(LogPositions.EMPTY, snapshot, false))
                    .failsWithin(TIMEOUT)
                    .withThrowableOfType(ExecutionException.class)
                    .withCauseInstanceOf(OutOfMemoryError.class);
        }
    }
}
