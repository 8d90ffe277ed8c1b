package org.ldfi.cluster.launch;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.cluster.client.CoordinatorChannels;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.Voters;
import org.ldfi.cluster.proto.Epoch;
import org.ldfi.cluster.proto.LogPart;
import org.ldfi.cluster.proto.LogPosition;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.raft.LogDownload;
import org.ldfi.cluster.store.DamagedLogException;
import org.ldfi.cluster.store.Epochs;
import org.ldfi.cluster.store.LogStore;
import org.ldfi.model.InputException;
import org.ldfi.solver.SearchVersion;

/** Writes and restores backups. */
public final class Backups {
    /** Long enough for busy machines to repair a damaged file that the backup has found, and to elect a leader. */
    private static final Duration BACKUP_TIMEOUT = Duration.ofSeconds(60);

    private static final long RETRY_DELAY_MS = 500;

    private Backups() {}

    /** Writes everything that was acknowledged before the call to {@code file}, atomically. */
    public static void writeBackup(CoordinatorChannels channels, Path file) throws IOException, InterruptedException {
        if (Files.exists(file)) {
            throw new InputException(file + ": the file exists already");
        }
        long deadlineNanos = System.nanoTime() + BACKUP_TIMEOUT.toNanos();
        while (true) {
            List<NodeState> states = ClusterInspector.fetchStates(channels);
            try {
                NodeState leader = ClusterInspector.findLeader(states)
                        .orElseThrow(() -> new UnavailableException("no coordinator leads"));
                try (LogDownload parts =
                        LogDownload.ofBackup(channels.getChannel(leader.getName()), leader.getIncarnation())) {
                    new BackupFile(file).writeParts(parts);
                    return;
                }
            } catch (FileAlreadyExistsException e) {
                throw new InputException(file + ": another process has created the file during the backup", e);
            } catch (UnavailableException e) {
                if (states.isEmpty() || System.nanoTime() - deadlineNanos > 0) {
                    throw e;
                }
                Thread.sleep(RETRY_DELAY_MS);
            }
        }
    }

    /**
     * Puts the backup {@code file} into the data directory of the coordinator {@code name}. Once every voter runs, that
     * coordinator starts an epoch from it, which the others copy.
     */
    public static void restoreBackup(
            CoordinatorChannels channels, ClusterConfig config, Path file, String name, Path dataDirectory)
            throws IOException {
        List<NodeState> running = ClusterInspector.fetchStates(channels);
        if (!running.isEmpty()) {
            throw new InputException(running.get(0).getName() + " is running; stop every coordinator first");
        }
        try (Stream<LogPart> parts = new BackupFile(file).readParts();
                LogStore store = new LogStore(dataDirectory, config)) {
            LogStore.Content previous = inspectLog(store);
            Voters voters = new Voters(config, previous.voters());
            if (!voters.contains(name)) {
                throw new InputException(name + " does not vote; restore the backup with --name on one of "
                        + String.join(", ", voters.listNames()));
            }
            store.replaceLog(parts.iterator(), last -> createEpoch(previous.epoch(), last, file), voters.set(), true);
        } catch (DamagedLogException | UncheckedIOException | InvalidProtocolBufferException e) {
            throw new InputException(file + ": the backup is damaged: " + e.getMessage(), e);
        }
    }

    private static Epoch createEpoch(Epoch previous, LogPosition last, Path file) {
        if (last.getTerm() <= 0 || last.getIndex() < 0) {
            throw new InputException(file + ": the backup is damaged: it holds no snapshot");
        }
        return Epochs.createSuccessor(List.of(previous))
                .setStart(last)
                .setPending(true)
                .setSearchVersion(SearchVersion.CURRENT)
                .build();
    }

    private static LogStore.Content inspectLog(LogStore store) throws IOException {
        try {
            return store.inspectLog();
        } catch (DamagedLogException e) {
            return LogStore.Content.EMPTY;
        }
    }
}
