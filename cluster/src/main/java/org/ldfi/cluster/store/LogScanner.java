package org.ldfi.cluster.store;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.LogSegmentStartEnd;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.cluster.proto.LogPosition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies the checksums of a stored log and finds its last entry. Only {@link #trimFiles} changes the disk. */
final class LogScanner {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogScanner.class);
    private static final Pattern SEGMENT_NAME =
            Pattern.compile("log_(?<first>\\d+)-(?<last>\\d+)|" + RaftFiles.OPEN_SEGMENT_PREFIX + "(?<open>\\d+)");

    private final RaftFiles files;
    private final long snapshotIndex;
    private final List<Path> obsoleteSegments = new ArrayList<>();
    private LogPosition last;
    private @Nullable OpenSegment openSegment;

    private record Entry(LogPosition position, int storedBytes) {
        static Entry of(LogEntryProto entry) {
            return new Entry(
                    LogPositions.of(entry.getTerm(), entry.getIndex()),
                    CodedOutputStream.computeMessageSizeNoTag(entry) + Integer.BYTES);
        }
    }

    /** {@code lastIndex} is {@link Long#MAX_VALUE} for the open segment. */
    private record Segment(Path file, long firstIndex, long lastIndex) {
        static Optional<Segment> parseName(Path file) {
            Matcher name = SEGMENT_NAME.matcher(file.getFileName().toString());
            if (!name.matches()) {
                return Optional.empty();
            }
            return Optional.of(
                    name.group("open") != null
                            ? new Segment(file, Long.parseLong(name.group("open")), Long.MAX_VALUE)
                            : new Segment(
                                    file, Long.parseLong(name.group("first")), Long.parseLong(name.group("last"))));
        }

        boolean isClosed() {
            return lastIndex != Long.MAX_VALUE;
        }

        /** Given the name of an open segment, Ratis would delete that file while it is still empty. */
        LogSegmentStartEnd toRange() {
            return LogSegmentPath.matchLogSegment(Path.of("log_" + firstIndex + "-" + lastIndex))
                    .getStartEnd();
        }
    }

    private record OpenSegment(
            Path file, long validBytes, @Nullable Exception failure) {}

    /** Reads the latest snapshot and the segments that it does not cover. */
    LogScanner(RaftFiles files, EarlyVerification verification) throws IOException {
        this.files = files;
        SnapshotFiles snapshots = files.getSnapshots();
        LogPosition snapshot = snapshots.listPositions().stream().findFirst().orElse(LogPositions.EMPTY);
        last = snapshot;
        snapshotIndex = last.getIndex();
        for (Segment segment : listSegments()) {
            scanSegment(segment);
        }
        if (!snapshot.equals(LogPositions.EMPTY) && !verification.hasVerified(snapshots.getFile(snapshot))) {
            snapshots.verifySnapshot(snapshot);
        }
    }

    /** Returns the position of the last valid entry. */
    LogPosition getLastEntry() {
        return last;
    }

    /** Passes each valid entry after the latest snapshot to {@code consumer}, in order. */
    void readEntriesAfterSnapshot(Consumer<LogEntryProto> consumer) throws IOException {
        for (Segment segment : listSegments()) {
            if (!obsoleteSegments.contains(segment.file())) {
                List<LogEntryProto> entries = new ArrayList<>();
                readEntries(segment, entries::add);
                entries.stream()
                        .filter(entry -> entry.getIndex() > snapshotIndex)
                        .forEachOrdered(consumer);
            }
        }
    }

    private List<Segment> listSegments() throws IOException {
        try (Stream<Path> paths = Files.list(files.getSegmentDirectory())) {
            return paths.flatMap(path -> Segment.parseName(path).stream())
                    .sorted(Comparator.comparingLong(Segment::firstIndex).thenComparingLong(Segment::lastIndex))
                    .toList();
        }
    }

    private void scanSegment(Segment segment) throws IOException {
        Path file = segment.file();
        boolean isClosed = segment.isClosed();
        if (isClosed && segment.lastIndex() <= snapshotIndex) {
            obsoleteSegments.add(file);
            return;
        }
        List<Entry> entries = new ArrayList<>();
        Exception failure = readEntries(segment, entry -> entries.add(Entry.of(entry)));
        long endIndex = entries.isEmpty()
                ? -1
                : entries.get(entries.size() - 1).position().getIndex();
        if (isClosed && (failure != null || endIndex != segment.lastIndex())) {
            throw new DamagedLogException(file + " is invalid after " + entries.size() + " entries: " + failure);
        }
        if (endIndex <= snapshotIndex) {
            obsoleteSegments.add(file);
            return;
        }
        if (openSegment != null || entries.get(0).position().getIndex() > last.getIndex() + 1) {
            throw new DamagedLogException(files.getSegmentDirectory() + " lacks entry " + (last.getIndex() + 1));
        }
        last = LogPositions.selectLater(last, entries.get(entries.size() - 1).position());
        if (!isClosed) {
            long entryBytes = entries.stream().mapToLong(Entry::storedBytes).sum();
            openSegment = new OpenSegment(file, SegmentedRaftLogFormat.getHeaderLength() + entryBytes, failure);
        }
    }

    /** Passes the valid entries to {@code consumer}, and returns why the rest of the file is invalid, if it is. */
    private static @Nullable Exception readEntries(Segment segment, Consumer<LogEntryProto> consumer) {
        try {
            LogSegment.readSegmentFile(
                    segment.file().toFile(),
                    segment.toRange(),
                    RaftServerConfigKeys.Log.Appender.BUFFER_BYTE_LIMIT_DEFAULT,
                    CorruptionPolicy.EXCEPTION,
                    null,
                    consumer);
            return null;
        } catch (IOException | RuntimeException e) {
            return e;
        }
    }

    /**
     * Removes every byte that the scan has not verified. Ratis preallocates segments with zeros, so it would report a
     * torn write as a checksum error and not start.
     */
    void trimFiles() throws IOException {
        files.getSnapshots().deleteSnapshotsBeyond(1);
        for (Path file : obsoleteSegments) {
            Files.delete(file);
        }
        if (openSegment == null) {
            return;
        }
        if (openSegment.failure() != null) {
            LOGGER.warn(
                    "truncating {} after entry {}: {}",
                    openSegment.file(),
                    last.getIndex(),
                    openSegment.failure().toString());
        }
        try (FileChannel channel = FileChannel.open(openSegment.file(), StandardOpenOption.WRITE)) {
            channel.truncate(openSegment.validBytes()).force(true);
        }
    }
}
