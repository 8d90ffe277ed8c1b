package org.ldfi.cluster.store;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.util.function.CheckedBiConsumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.proto.Epoch;
import org.ldfi.cluster.proto.LogPart;
import org.ldfi.cluster.proto.LogPosition;
import org.ldfi.cluster.proto.StoreHeader;
import org.ldfi.cluster.proto.VoterSet;
import org.ldfi.files.DirectoryLock;
import org.ldfi.files.SyncedFiles;
import org.ldfi.model.InputException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's data directory, locked by this process. While Ratis runs, its files must not be changed.
 *
 * <p>{@code log/} holds a header, a {@link CommitMark} and the directory of Ratis. A replacement is written to {@code log.incoming/}, synced
 * and renamed to {@code log.ready/}, or to {@code log.superseding/} if the previous log is kept. From then on the
 * replacement completes, after a crash too; until then the previous log is unchanged.
 */
public final class LogStore implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogStore.class);
    private static final String LOG_DIRECTORY_NAME = "log";
    private static final String SUPERSEDED_PREFIX = "superseded-";
    private static final String COMMIT_MARK_NAME = "commit";
    private static final String RAFT_DIRECTORY_NAME = "raft";

    private final Path dataDirectory;
    private final Path logDirectory;
    private final Path readyDirectory;
    private final Path supersedingDirectory;
    private final ClusterConfig config;
    private final HeaderFile headerFile;
    private final DirectoryLock lock;
    private EarlyVerification earlyVerification = EarlyVerification.NONE;

    /** What a disk holds. {@code term} is at least the term of {@code lastEntry}. */
    public record Content(Epoch epoch, VoterSet voters, long term, LogPosition lastEntry) {
        public static final Content EMPTY =
                new Content(Epoch.getDefaultInstance(), VoterSet.getDefaultInstance(), 0, LogPositions.EMPTY);
    }

    public LogStore(Path dataDirectory, ClusterConfig config) throws IOException {
        this.dataDirectory = SyncedFiles.createPrivateDirectory(dataDirectory.toAbsolutePath());
        this.logDirectory = this.dataDirectory.resolve(LOG_DIRECTORY_NAME);
        this.readyDirectory = this.dataDirectory.resolve("log.ready");
        this.supersedingDirectory = this.dataDirectory.resolve("log.superseding");
        this.config = config;
        this.headerFile = new HeaderFile(logDirectory, config);
        this.lock = DirectoryLock.acquire(dataDirectory);
    }

    /** Returns whether {@code dataDirectory}, which need not be locked, holds a restored backup that is not in use. */
    public static boolean hasPendingRestore(Path dataDirectory, ClusterConfig config) {
        return findHeader(dataDirectory, config)
                .filter(header -> header.getEpoch().getPending())
                .isPresent();
    }

    /** Returns the header in {@code dataDirectory}, which need not be locked, if it is intact and of this cluster. */
    public static Optional<StoreHeader> findHeader(Path dataDirectory, ClusterConfig config) {
        Path directory = dataDirectory.resolve(LOG_DIRECTORY_NAME);
        try {
            return Optional.of(new HeaderFile(directory, config).readHeader(getUnstartedFiles(directory)));
        } catch (IOException | InputException e) {
            return Optional.empty();
        }
    }

    /** Returns whether {@code dataDirectory}, which need not be locked, holds a present or a superseded log. */
    public static boolean hasAnyLog(Path dataDirectory) throws IOException {
        if (!Files.isDirectory(dataDirectory)) {
            return false;
        }
        try (Stream<Path> paths = Files.list(dataDirectory)) {
            return paths.map(path -> path.getFileName().toString())
                    .anyMatch(name -> name.equals(LOG_DIRECTORY_NAME) || name.startsWith(SUPERSEDED_PREFIX));
        }
    }

    /** Returns the index of the {@link CommitMark} in {@code dataDirectory}, which need not be locked, or -1. */
    public static long readCommitIndex(Path dataDirectory) throws IOException {
        return CommitMark.readValue(dataDirectory.resolve(LOG_DIRECTORY_NAME).resolve(COMMIT_MARK_NAME))
                .index();
    }

    /** Returns the index of the latest snapshot in {@code dataDirectory}, which need not be locked, or -1. */
    public static long readSnapshotIndex(Path dataDirectory) throws IOException {
        Path raftDirectory = dataDirectory.resolve(LOG_DIRECTORY_NAME).resolve(RAFT_DIRECTORY_NAME);
        List<LogPosition> positions = Files.isDirectory(raftDirectory)
                ? findRaftFiles(raftDirectory).getSnapshots().listPositions()
                : List.of();
        return positions.isEmpty() ? -1 : positions.get(0).getIndex();
    }

    /** Returns the files of Ratis in {@code dataDirectory}, which need not be locked. */
    static RaftFiles locateRaftFiles(Path dataDirectory) throws IOException {
        return findRaftFiles(dataDirectory.resolve(LOG_DIRECTORY_NAME).resolve(RAFT_DIRECTORY_NAME));
    }

    public Path getDataDirectory() {
        return dataDirectory;
    }

    /** Returns the directory under which Ratis keeps its group. */
    public Path getRaftDirectory() {
        return logDirectory.resolve(RAFT_DIRECTORY_NAME);
    }

    /** Ratis rejects messages of another group, which fences off coordinators of another epoch or generation. */
    public UUID computeGroupId(Epoch epoch, VoterSet voters) {
        String identity = "%s %d %d %s"
                .formatted(
                        config.describeMembership(),
                        Epochs.getId(epoch),
                        voters.getGeneration(),
                        voters.getNamesList());
        return UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8));
    }

    public boolean isPresent() {
        return Files.exists(headerFile.getPath());
    }

    /** Starts the longest part of the next {@link #inspectLog} on another thread. */
    public void startVerification() {
        earlyVerification = EarlyVerification.start(dataDirectory);
    }

    /**
     * Verifies the log, after cleaning up what a crash left.
     *
     * @throws DamagedLogException if there is a log, but it is unusable
     * @throws InputException if the log belongs to another cluster or format version
     */
    public Content inspectLog() throws IOException {
        EarlyVerification verification = earlyVerification;
        earlyVerification = EarlyVerification.NONE;
        SyncedFiles.createPrivateDirectory(dataDirectory);
        SyncedFiles.deleteTree(getIncomingDirectory());
        completeReplacement();
        restrictAccess();
        if (!Files.exists(logDirectory)) {
            return Content.EMPTY;
        }
        Content content = scanLog(true, verification);
        SyncedFiles.deleteTemporaryFiles(headerFile.getPath());
        RaftFiles files = findRaftFiles();
        SyncedFiles.deleteTree(files.getTemporaryDirectory());
        files.getSnapshots().deleteTemporaryFiles();
        return content;
    }

    /** The data directory itself may be a mount point of another owner, so its subdirectories are restricted. */
    private void restrictAccess() throws IOException {
        SyncedFiles.createPrivateDirectory(dataDirectory.resolve("archive"));
        try (DirectoryStream<Path> paths =
                Files.newDirectoryStream(dataDirectory, "{log,archive," + SUPERSEDED_PREFIX + "*}")) {
            for (Path path : paths) {
                try {
                    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
                } catch (FileSystemException e) {
                    // Some network file systems have fixed permissions, and the log on them must stay usable.
                    LOGGER.warn("cannot make {} accessible to its owner alone: {}", path, e.toString());
                }
            }
        }
    }

    /**
     * Verifies the log without changing it.
     *
     * @return false if the check shows nothing, because it failed while Ratis created, renamed or deleted a file
     */
    public boolean verifyLog() throws IOException {
        Set<String> namesBefore = findRaftFiles().listLogFileNames();
        try {
            scanLog(false, EarlyVerification.NONE);
            return true;
        } catch (IOException e) {
            if (namesBefore.equals(findRaftFiles().listLogFileNames())) {
                throw e;
            }
            return false;
        }
    }

    /** Passes the latest snapshot, and then each entry after it, to the consumers. Ratis must not run on the log. */
    public void readLog(
            CheckedBiConsumer<SnapshotFiles, LogPosition, IOException> snapshotConsumer,
            Consumer<LogEntryProto> entryConsumer)
            throws IOException {
        RaftFiles files = findRaftFiles();
        LogScanner scanner = new LogScanner(files, EarlyVerification.NONE);
        SnapshotFiles snapshots = files.getSnapshots();
        snapshotConsumer.accept(
                snapshots, snapshots.listPositions().stream().findFirst().orElse(LogPositions.EMPTY));
        scanner.readEntriesAfterSnapshot(entryConsumer);
    }

    private Content scanLog(boolean isTrimmed, EarlyVerification verification) throws IOException {
        try {
            RaftFiles files = findRaftFiles();
            StoreHeader header = headerFile.readHeader(files);
            CommitMark.Value mark = CommitMark.readValue(getCommitMarkFile());
            LogScanner scanner = new LogScanner(files, verification);
            LogPosition last = scanner.getLastEntry();
            if (last.getIndex() < mark.index()
                    || LogPositions.ORDER.compare(last, header.getEpoch().getStart()) < 0) {
                throw new DamagedLogException("%s lacks acknowledged entries: entry %d is missing or fails its checksum"
                        .formatted(files.getSegmentDirectory(), last.getIndex() + 1));
            }
            if (isTrimmed) {
                scanner.trimFiles();
            }
            long term = Math.max(Math.max(files.readTerm(), mark.term()), last.getTerm());
            return new Content(header.getEpoch(), header.getVoters(), term, last);
        } catch (NoSuchFileException | InvalidProtocolBufferException e) {
            throw new DamagedLogException("cannot read " + logDirectory, e);
        }
    }

    /** Opens the mark of the present log for writing. */
    public CommitMark openCommitMark() throws IOException {
        SyncedFiles.deleteTemporaryFiles(getCommitMarkFile());
        return new CommitMark(getCommitMarkFile());
    }

    /**
     * Replaces the log with {@code parts}, atomically.
     *
     * @param createEpoch receives the last entry of the copy; it may throw to reject the copy
     * @param isPreviousKept whether to keep the previous log as {@code superseded-TIME/}
     */
    public Content replaceLog(
            Iterator<LogPart> parts, Function<LogPosition, Epoch> createEpoch, VoterSet voters, boolean isPreviousKept)
            throws IOException {
        return installLog(parts, createEpoch, voters, isPreviousKept, null);
    }

    /**
     * As {@link #replaceLog}, but {@code parts} may instead continue the present log.
     *
     * @param base the last entry that {@link #inspectLog} returned; the log must not have changed since
     */
    public Content updateLog(
            Iterator<LogPart> parts, Function<LogPosition, Epoch> createEpoch, VoterSet voters, LogPosition base)
            throws IOException {
        return installLog(parts, createEpoch, voters, false, new LogPrefix(findRaftFiles(), base));
    }

    private Content installLog(
            Iterator<LogPart> parts,
            Function<LogPosition, Epoch> createEpoch,
            VoterSet voters,
            boolean isPreviousKept,
            @Nullable LogPrefix prefix)
            throws IOException {
        Path incoming = getIncomingDirectory();
        try {
            RaftFiles files = getUnstartedFiles(SyncedFiles.createPrivateDirectory(incoming));
            LogPosition last = new LogPartWriter(files, prefix).write(parts);
            Epoch epoch = createEpoch.apply(last);
            files.writeMetadata(Math.max(last.getTerm(), readTermOrZero()), "");
            new HeaderFile(incoming, config).writeHeader(epoch, voters);
            SyncedFiles.syncTree(incoming);
            SyncedFiles.moveFile(incoming, isPreviousKept ? supersedingDirectory : readyDirectory);
            completeReplacement();
            return new Content(epoch, voters, last.getTerm(), last);
        } finally {
            SyncedFiles.deleteTree(incoming);
        }
    }

    /** Renames the log to {@code superseded-TIME/}, which leaves the disk empty. */
    public void archiveLog() throws IOException {
        if (Files.exists(logDirectory)) {
            SyncedFiles.moveFile(logDirectory, dataDirectory.resolve(SUPERSEDED_PREFIX + System.currentTimeMillis()));
        }
    }

    /** Records the epoch and the voters of the present log. */
    public void writeHeader(Epoch epoch, VoterSet voters) throws IOException {
        headerFile.writeHeader(epoch, voters);
    }

    /**
     * Prepares the log for Ratis. The coordinator records a vote for itself, since it may have forgotten its vote in
     * {@code term}.
     */
    public void prepareStart(Epoch epoch, VoterSet voters, long term, String raftId) throws IOException {
        RaftFiles files = findRaftFiles();
        writeHeader(epoch, voters);
        files.writeMetadata(term, raftId);
        SyncedFiles.moveFile(
                files.root(),
                getRaftDirectory().resolve(computeGroupId(epoch, voters).toString()));
        // Entries that a killed process wrote may still be unsynced, and Ratis would acknowledge them as they are.
        SyncedFiles.syncTree(logDirectory);
    }

    private long readTermOrZero() {
        try {
            return findRaftFiles().readTerm();
        } catch (IOException e) {
            // The previous log is absent or damaged.
            return 0;
        }
    }

    private void completeReplacement() throws IOException {
        if (Files.exists(supersedingDirectory)) {
            archiveLog();
            SyncedFiles.moveFile(supersedingDirectory, logDirectory);
        }
        if (Files.exists(readyDirectory)) {
            SyncedFiles.deleteTree(logDirectory);
            SyncedFiles.moveFile(readyDirectory, logDirectory);
        }
    }

    private Path getIncomingDirectory() {
        return dataDirectory.resolve("log.incoming");
    }

    private RaftFiles findRaftFiles() throws IOException {
        return findRaftFiles(getRaftDirectory());
    }

    private static RaftFiles findRaftFiles(Path raftDirectory) throws IOException {
        try (Stream<Path> paths = Files.list(raftDirectory)) {
            List<Path> groups = paths.toList();
            if (groups.size() != 1) {
                throw new DamagedLogException(raftDirectory + " has " + groups.size() + " entries, expected 1");
            }
            return new RaftFiles(groups.get(0));
        }
    }

    private static RaftFiles getUnstartedFiles(Path directory) {
        return new RaftFiles(directory.resolve(RAFT_DIRECTORY_NAME).resolve(RaftFiles.UNSTARTED_GROUP_NAME));
    }

    private Path getCommitMarkFile() {
        return logDirectory.resolve(COMMIT_MARK_NAME);
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
