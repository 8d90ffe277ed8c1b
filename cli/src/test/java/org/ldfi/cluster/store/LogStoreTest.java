package org.ldfi.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.util.MD5FileUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.cluster.TestCluster;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.CoordinatorAddress;
import org.ldfi.cluster.proto.Epoch;
import org.ldfi.cluster.proto.LogPart;
import org.ldfi.cluster.proto.VoterSet;
import org.ldfi.model.InputException;

class LogStoreTest {
    private static final Epoch EPOCH =
            Epoch.newBuilder().setNumber(7).setStart(LogPositions.EMPTY).build();
    private static final VoterSet VOTERS = VoterSet.getDefaultInstance();
    private static final byte[] SNAPSHOT = {1, 2, 3, 4};

    @TempDir
    Path directory;

    private LogStore store;

    @BeforeEach
    void writeLog() throws IOException {
        store = new LogStore(directory, createConfig("first"));
        store.replaceLog(createParts(15).iterator(), last -> EPOCH, VOTERS, false);
    }

    @AfterEach
    void closeStore() throws IOException {
        store.close();
    }

    @Test
    void aCopyAndItsTermAreReadBack() throws IOException {
        store.prepareStart(EPOCH, VOTERS, 9, "node");

        assertThat(store.inspectLog()).isEqualTo(new LogStore.Content(EPOCH, VOTERS, 9, LogPositions.of(3, 15)));
    }

    @Test
    void aWriteThatIsTornAtAnyByteLeavesTheEntriesBeforeIt() throws IOException {
        Path closedSegment = findFile("log_11-15");
        byte[] content = Files.readAllBytes(closedSegment);
        Files.delete(closedSegment);
        int headerBytes = 8;
        int entryBytes = (content.length - headerBytes) / 5;
        for (int length = 0; length <= content.length; length++) {
            byte[] preallocated = Arrays.copyOf(Arrays.copyOf(content, length), 4096);
            Files.write(closedSegment.resolveSibling("log_inprogress_11"), preallocated);
            int intactLength = Arrays.mismatch(content, preallocated);
            long expectedIndex = 10 + Math.max(0, intactLength - headerBytes) / entryBytes;

            assertThat(store.inspectLog().lastEntry().getIndex())
                    .as("length %d", length)
                    .isEqualTo(expectedIndex);
            assertThat(store.inspectLog().lastEntry().getIndex())
                    .as("after the repair")
                    .isEqualTo(expectedIndex);
        }
    }

    @Test
    void everyBitFlipInACommittedEntryOfTheOpenSegmentIsReportedAndTruncatesNothing() throws IOException {
        Path segment = Files.move(findFile("log_11-15"), findFile("log_11-15").resolveSibling("log_inprogress_11"));
        byte[] content = Files.readAllBytes(segment);
        try (CommitMark mark = store.openCommitMark()) {
            mark.advanceMark(3, 15);
        }
        for (int bitIndex = 0; bitIndex < content.length * Byte.SIZE; bitIndex++) {
            byte[] damaged = flipBit(Arrays.copyOf(content, 4096), bitIndex);
            Files.write(segment, damaged);

            assertThatThrownBy(store::inspectLog).as("bit %d", bitIndex).isInstanceOf(DamagedLogException.class);
            assertThat(segment).hasBinaryContent(damaged);
        }
    }

    @Test
    void everyBitFlipInTheHeaderOrTheDigestIsReportedOrChangesNothing() throws IOException {
        LogStore.Content expected = store.inspectLog();
        for (String name : List.of("header", "snapshot.2_10.md5")) {
            Path file = findFile(name);
            byte[] content = Files.readAllBytes(file);
            for (int bitIndex = 0; bitIndex < content.length * Byte.SIZE; bitIndex++) {
                Files.write(file, flipBit(content, bitIndex));
                try {
                    assertThat(store.inspectLog())
                            .as("bit %d of %s", bitIndex, name)
                            .isEqualTo(expected);
                } catch (DamagedLogException e) {
                    assertThat(e).hasMessageContaining(directory.toString());
                }
            }
            Files.write(file, content);
        }
    }

    @Test
    void noBitFlipInTheRaftMetadataLowersTheTerm() throws IOException {
        store.prepareStart(EPOCH, VOTERS, 19, "node");
        try (CommitMark mark = store.openCommitMark()) {
            mark.advanceMark(19, -1);
        }
        Path file = findFile("raft-meta");
        byte[] content = Files.readAllBytes(file);
        for (int bitIndex = 0; bitIndex < content.length * Byte.SIZE; bitIndex++) {
            Files.write(file, flipBit(content, bitIndex));

            assertThat(store.inspectLog().term()).as("bit %d", bitIndex).isGreaterThanOrEqualTo(19);
        }
    }

    @Test
    void theSegmentDirectoryIsSyncedOnceForEachNewOpenSegment() throws IOException {
        Path segments = Files.createDirectory(directory.resolve("segments"));
        Path first = Files.createFile(segments.resolve("log_inprogress_0"));
        try (SegmentDirectory segmentDirectory = new SegmentDirectory(segments)) {
            assertThat(segmentDirectory.syncIfChanged()).isTrue();
            assertThat(segmentDirectory.syncIfChanged()).isFalse();
            Files.delete(first);
            Files.createFile(first);
            assertThat(segmentDirectory.syncIfChanged())
                    .as("recreated after a truncation")
                    .isTrue();
            Files.move(first, segments.resolve("log_0-4"));
            Files.createFile(segments.resolve("log_inprogress_5"));
            assertThat(segmentDirectory.syncIfChanged()).as("rolled").isTrue();
            assertThat(segmentDirectory.syncIfChanged()).isFalse();
        }
    }

    /** Ratis creates an open segment empty, and writes to it through its open channel. */
    @Test
    void onlyTheInspectionAtAStartDeletesAnEmptyOpenSegment() throws IOException {
        Path segment = Files.createFile(findFile("log_11-15").resolveSibling("log_inprogress_16"));

        store.verifyLog();
        assertThat(segment).exists();

        assertThat(store.inspectLog().lastEntry()).isEqualTo(LogPositions.of(3, 15));
        assertThat(segment).doesNotExist();
    }

    @Test
    void aSegmentThatIsClosedDuringAVerificationIsNoDamage() throws Exception {
        Path closedSegment = findFile("log_11-15");
        Path openSegment = closedSegment.resolveSibling("log_inprogress_11");
        try (CommitMark mark = store.openCommitMark()) {
            mark.advanceMark(3, 15);
        }
        for (int trial = 0; trial < 500; trial++) {
            Files.move(closedSegment, openSegment);
            FutureTask<Path> closing = new FutureTask<>(() -> Files.move(openSegment, closedSegment));
            new Thread(closing).start();
            while (!closing.isDone()) {
                store.verifyLog();
            }
            closing.get();
        }

        Files.delete(closedSegment);
        assertThatThrownBy(store::verifyLog).hasMessageContaining("lacks acknowledged entries");
    }

    @Test
    void aShutdownWaitsWhileASnapshotGrowsOrMayBeSyncing() throws IOException {
        AtomicLong timeNanos = new AtomicLong();
        ShutdownDeadline deadline = new ShutdownDeadline(
                List.of(directory, directory.resolve("worker")), Duration.ofSeconds(10), timeNanos::get);

        LogStore.locateRaftFiles(directory).getSnapshots().write(LogPositions.of(3, 15), output -> {
            for (int step = 0; step < 10; step++) {
                timeNanos.addAndGet(Duration.ofSeconds(9).toNanos());
                output.write(new byte[2_000_000]);
                assertThat(deadline.isExpired()).isFalse();
            }
            timeNanos.addAndGet(Duration.ofSeconds(11).toNanos());
            assertThat(deadline.isExpired()).isFalse();
            timeNanos.addAndGet(Duration.ofSeconds(2).toNanos());
            assertThat(deadline.isExpired()).isTrue();
        });
    }

    static byte[] flipBit(byte[] content, int bitIndex) {
        byte[] flipped = content.clone();
        flipped[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
        return flipped;
    }

    @Test
    void damageOutsideTheOpenSegmentIsReported() throws IOException {
        for (String name : List.of("log_11-15", "snapshot.2_10")) {
            Path file = findFile(name);
            byte[] content = Files.readAllBytes(file);
            byte[] flipped = content.clone();
            flipped[content.length - 2] ^= 1;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(content, content.length - 1))) {
                Files.write(file, damaged);
                assertThatThrownBy(store::inspectLog).as(name).isInstanceOf(DamagedLogException.class);
            }
            Files.write(file, content);
        }
        Files.delete(findFile("snapshot.2_10"));
        assertThatThrownBy(store::inspectLog).hasMessageContaining("lacks entry 0");
    }

    @Test
    void anEarlyVerificationHidesNoDamageToTheSnapshot() throws IOException {
        store.startVerification();
        assertThat(store.inspectLog().lastEntry()).isEqualTo(LogPositions.of(3, 15));
        Path snapshot = findFile("snapshot.2_10");
        FileTime modificationTime = Files.getLastModifiedTime(snapshot);
        Files.setLastModifiedTime(Files.write(snapshot, flipBit(SNAPSHOT.clone(), 0)), modificationTime);

        assertThatThrownBy(store::inspectLog).isInstanceOf(DamagedLogException.class);
        store.startVerification();
        assertThatThrownBy(store::inspectLog).isInstanceOf(DamagedLogException.class);
    }

    @Test
    void aFailedCopyLeavesThePreviousLog() throws IOException {
        List<LogPart> parts = createParts(20);
        parts.remove(5);

        assertThatThrownBy(() -> store.replaceLog(parts.iterator(), last -> EPOCH, VOTERS, false))
                .isInstanceOf(DamagedLogException.class);
        assertThat(store.inspectLog().lastEntry()).isEqualTo(LogPositions.of(3, 15));
    }

    @ParameterizedTest
    @ValueSource(strings = {"log_11-15", "log_inprogress_11"})
    void aCopyThatContinuesTheLogKeepsItsFiles(String segmentName) throws IOException {
        Files.move(findFile("log_11-15"), findFile("log_11-15").resolveSibling(segmentName));
        Path snapshot = Files.createLink(directory.resolve("original"), findFile("snapshot.2_10"));

        store.updateLog(
                createSuffix(15).iterator(),
                last -> EPOCH,
                VOTERS,
                store.inspectLog().lastEntry());

        assertThat(store.inspectLog().lastEntry()).isEqualTo(LogPositions.of(3, 20));
        assertThat(Files.isSameFile(snapshot, findFile("snapshot.2_10"))).isTrue();
    }

    @Test
    void aSuffixThatDoesNotContinueTheLogLeavesItUnchanged() throws IOException {
        LogStore.Content expected = store.inspectLog();
        List<LogPart> withGap = createSuffix(15);
        withGap.remove(1);

        for (List<LogPart> parts : List.of(withGap, createSuffix(14), createSuffix(16))) {
            assertThatThrownBy(() -> store.updateLog(parts.iterator(), last -> EPOCH, VOTERS, expected.lastEntry()))
                    .isInstanceOf(DamagedLogException.class);
            assertThat(store.inspectLog()).isEqualTo(expected);
        }
        assertThatThrownBy(() -> store.replaceLog(createSuffix(15).iterator(), last -> EPOCH, VOTERS, true))
                .isInstanceOf(DamagedLogException.class);
        assertThat(store.inspectLog()).isEqualTo(expected);
    }

    /** Returns the entries after {@code baseIndex}, up to 20. */
    private static List<LogPart> createSuffix(int baseIndex) {
        List<LogPart> parts = createParts(20);
        parts.subList(0, createParts(baseIndex).size()).clear();
        parts.add(0, LogPart.newBuilder().setBase(LogPositions.of(3, baseIndex)).build());
        return parts;
    }

    @Test
    void aReplacementThatACrashInterruptedIsCompleted() throws IOException {
        TestCluster.copyTree(directory.resolve("log"), directory.resolve("log.ready"));
        Files.delete(directory.resolve("log/header"));

        assertThat(store.inspectLog().lastEntry()).isEqualTo(LogPositions.of(3, 15));
    }

    @Test
    void theLogOfAnotherClusterIsRefused() throws IOException {
        store.close();
        store = new LogStore(directory, createConfig("second"));

        assertThatThrownBy(store::inspectLog)
                .isInstanceOf(InputException.class)
                .hasMessageContaining("belongs to cluster first");
    }

    private Path findFile(String name) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(path -> path.endsWith(name)).findFirst().orElseThrow();
        }
    }

    private static ClusterConfig createConfig(String clusterId) {
        return new ClusterConfig(
                2,
                clusterId,
                List.of(CoordinatorAddress.of("node", "localhost", 7400)),
                List.of(),
                1000,
                0,
                1,
                1,
                false,
                4096);
    }

    /** Returns a snapshot at index 10, and the entries from 11 to {@code lastIndex}. */
    private static List<LogPart> createParts(int lastIndex) {
        List<LogPart> parts = new ArrayList<>(List.of(
                LogPart.newBuilder().setSnapshotPosition(LogPositions.of(2, 10)).build(),
                LogPart.newBuilder()
                        .setSnapshotChunk(ByteString.copyFrom(SNAPSHOT))
                        .build(),
                LogPart.newBuilder()
                        .setSnapshotMd5(ByteString.copyFrom(MD5FileUtil.newMD5().digest(SNAPSHOT)))
                        .build()));
        for (int index = 11; index <= lastIndex; index++) {
            LogEntryProto entry = LogEntryProto.newBuilder()
                    .setTerm(3)
                    .setIndex(index)
                    .setMetadataEntry(MetadataProto.newBuilder().setCommitIndex(1))
                    .build();
            parts.add(LogPart.newBuilder()
                    .setEntry(ByteString.copyFrom(entry.toByteArray()))
                    .build());
        }
        return parts;
    }
}
