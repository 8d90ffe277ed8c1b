package org.ldfi.cluster.store;

import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.ldfi.campaign.proto.LogEntry;
import org.ldfi.campaign.state.CampaignStateMachine;
import org.ldfi.campaign.state.LossyUpgrades;
import org.ldfi.cluster.embedded.FileArchiveStore;
import org.ldfi.cluster.proto.LogPosition;
import org.ldfi.files.SyncedFiles;
import org.ldfi.solver.SolverCodec;

/** Replays the log of an earlier release in a temporary directory. It only reads the data directory. */
public final class TrialUpgrade {
    @FunctionalInterface
    private interface Trial {
        void run(CampaignStateMachine state) throws IOException;
    }

    private TrialUpgrade() {}

    /** Returns the last entry of the log, or {@link LogPositions#EMPTY} if that is missing or damaged. */
    public static LogPosition readLastEntry(Path dataDirectory) throws IOException {
        try {
            return new LogScanner(LogStore.locateRaftFiles(dataDirectory), EarlyVerification.NONE).getLastEntry();
        } catch (NoSuchFileException | DamagedLogException e) {
            return LogPositions.EMPTY;
        }
    }

    /** Returns the ids of the campaigns that would lose results if this release opened the log. */
    public static List<Long> findAffectedCampaigns(Path dataDirectory, boolean hasPeers) throws IOException {
        RaftFiles files;
        LogScanner scanner;
        AtomicBoolean isLastEntryOld = new AtomicBoolean();
        AtomicBoolean hasUnnamedAttempt = new AtomicBoolean();
        try {
            files = LogStore.locateRaftFiles(dataDirectory);
            scanner = new LogScanner(files, EarlyVerification.NONE);
            readEntries(scanner, (stored, entry) -> {
                isLastEntryOld.set(!LossyUpgrades.hasEndRecords(entry));
                hasUnnamedAttempt.compareAndSet(false, LossyUpgrades.mayHoldUnnamedAttempt(entry));
            });
        } catch (NoSuchFileException | DamagedLogException e) {
            // A missing or damaged log is never applied: the coordinator copies the log of a peer.
            return List.of();
        }
        Set<Long> campaignIds = new TreeSet<>();
        if (isLastEntryOld.get()) {
            restoreSnapshot(files.getSnapshots(), state -> {
                List<Long> previouslyAffectedIds = LossyUpgrades.findAffectedCampaigns(state);
                applyEntries(scanner, state, Long.MAX_VALUE);
                campaignIds.addAll(LossyUpgrades.findAffectedCampaigns(state));
                previouslyAffectedIds.forEach(campaignIds::remove);
            });
        }
        if (hasUnnamedAttempt.get()) {
            restoreSnapshot(files.getSnapshots(), state -> {
                long snapshotTimeMs = state.getTimeMs();
                // A leader without a majority appends entries that it never acknowledges.
                long commitIndex = LogStore.readCommitIndex(dataDirectory);
                applyEntries(scanner, state, commitIndex < 0 ? Long.MAX_VALUE : commitIndex);
                if (!LossyUpgrades.mayHaveStoppedCleanly(state, snapshotTimeMs)) {
                    if (hasPeers) {
                        // The leader may have acknowledged entries that a follower does not know to be committed.
                        applyEntries(scanner, state, Long.MAX_VALUE);
                    }
                    campaignIds.addAll(LossyUpgrades.findCampaignsWithUnnamedResults(state));
                }
            });
        }
        return List.copyOf(campaignIds);
    }

    private static void applyEntries(LogScanner scanner, CampaignStateMachine state, long lastIndex)
            throws IOException {
        readEntries(scanner, (stored, entry) -> {
            if (stored.getIndex() > state.getAppliedIndex() && stored.getIndex() <= lastIndex) {
                state.applyEntry(stored.getIndex(), stored.getTerm(), entry);
            }
        });
    }

    private static void restoreSnapshot(SnapshotFiles snapshots, Trial trial) throws IOException {
        Path archiveDirectory = Files.createTempDirectory("ldfi-upgrade");
        try {
            CampaignStateMachine state =
                    new CampaignStateMachine(new FileArchiveStore(archiveDirectory.resolve("archive")));
            List<LogPosition> positions = snapshots.listPositions();
            if (!positions.isEmpty()) {
                try (InputStream input =
                        new BufferedInputStream(Files.newInputStream(snapshots.getFile(positions.get(0))))) {
                    state.restoreSnapshot(input);
                }
            }
            trial.run(state);
        } finally {
            SyncedFiles.deleteTree(archiveDirectory);
        }
    }

    private static void readEntries(LogScanner scanner, BiConsumer<LogEntryProto, LogEntry> consumer)
            throws IOException {
        scanner.readEntriesAfterSnapshot(stored -> {
            ByteString data = ByteString.copyFrom(
                    stored.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
            // The entries of Ratis and the voter changes do not start with the tag of this field.
            if (!data.isEmpty() && data.byteAt(0) == LogEntry.FORMAT_VERSION_FIELD_NUMBER << 3) {
                consumer.accept(stored, SolverCodec.parseMessage(LogEntry.parser(), data));
            }
        });
    }
}
