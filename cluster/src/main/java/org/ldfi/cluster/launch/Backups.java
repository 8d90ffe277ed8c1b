package org.ldfi.cluster.launch;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.cluster.client.CoordinatorChannels;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.CoordinatorAddress;
import org.ldfi.cluster.config.Voters;
import org.ldfi.cluster.node.DataDirectoryRecord;
import org.ldfi.cluster.proto.Epoch;
import org.ldfi.cluster.proto.LogPart;
import org.ldfi.cluster.proto.LogPosition;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.proto.StoreHeader;
import org.ldfi.cluster.raft.LogDownload;
import org.ldfi.cluster.store.DamagedLogException;
import org.ldfi.cluster.store.Epochs;
import org.ldfi.cluster.store.LogPositions;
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
    public static void writeBackup(CoordinatorChannels channels, ClusterConfig config, Path file)
            throws IOException, InterruptedException {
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
                    new BackupFile(file).writeParts(parts, leader, config);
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
     * coordinator starts an epoch from it, which the others copy, unless one has entries that no log of this machine has.
     *
     * @return the other voters, as far as this machine knows them, whose logs may be on other machines
     */
    public static List<String> restoreBackup(ClusterDirectory directory, Path file, String name, Path dataDirectory)
            throws IOException {
        checkStopped(directory);
        ClusterConfig config = directory.readConfig();
        try (Stream<LogPart> parts = new BackupFile(file).readParts();
                LogStore store = new LogStore(dataDirectory, config)) {
            LogStore.Content previous = inspectLog(store);
            Voters voters = readLocalVoters(directory).selectLater(previous.voters());
            checkVoter(voters, name);
            Map<String, LogStore.Content> logsByName = inspectOtherLogs(directory, dataDirectory);
            List<LogStore.Content> replacedLogs = Stream.concat(Stream.of(previous), logsByName.values().stream())
                    .toList();
            AtomicReference<LogPart> firstPart = new AtomicReference<>();
            store.replaceLog(
                    parts.peek(part -> firstPart.compareAndSet(null, part)).iterator(),
                    last -> {
                        // The checksum of the file is verified by now.
                        Epoch epoch = createEpoch(replacedLogs, last, file);
                        LogPart origin = Objects.requireNonNull(firstPart.get());
                        if (isSameOrLater(origin.getEpoch(), previous.epoch())) {
                            checkVoter(voters.selectLater(origin.getVoters()), name);
                        }
                        boolean isOwnBackup = origin.getClusterId().equals(config.clusterId())
                                || replacedLogs.stream().anyMatch(log -> isRelated(origin.getEpoch(), log.epoch()));
                        boolean hasMinWorkersRisen = origin.getConfiguredMinWorkers() > 0
                                && origin.getConfiguredMinWorkers() < config.minWorkers();
                        return isOwnBackup && !hasMinWorkersRisen
                                ? epoch
                                : epoch.toBuilder()
                                        .setRestoreId(epoch.getId())
                                        .setMayBeOwnBackup(isOwnBackup
                                                || origin.getClusterId().isEmpty())
                                        .setIsOwnBackup(isOwnBackup)
                                        .build();
                    },
                    voters.set(),
                    true);
            boolean hasRun = replacedLogs.stream().anyMatch(Backups::hasBeenActive);
            List<String> localNames = Launcher.listLocalCoordinators(config);
            return voters.listNames().stream()
                    .filter(voter -> !voter.equals(name) && !logsByName.containsKey(voter))
                    // A local voter that was not started from this cluster directory may have an unrecorded data
                    // directory.
                    .filter(voter ->
                            !localNames.contains(voter) || (hasRun && !Files.exists(directory.getLogFile(voter))))
                    .toList();
        } catch (DamagedLogException | UncheckedIOException | InvalidProtocolBufferException e) {
            throw new InputException(file + ": the backup is damaged: " + e.getMessage(), e);
        }
    }

    /** Returns whether a coordinator has run with {@code log}, or with one that its pending backup replaced. */
    private static boolean hasBeenActive(LogStore.Content log) {
        return log.epoch().getPending() ? log.epoch().getReplacedEntry().getTerm() > 0 : !Epochs.isEmpty(log.epoch());
    }

    private static void checkVoter(Voters voters, String name) {
        if (!voters.contains(name)) {
            throw new InputException(name + " does not vote; restore the backup with --name on one of "
                    + String.join(", ", voters.listNames()));
        }
    }

    /** Compares only the random ids, because {@code backupEpoch} may belong to another cluster. */
    private static boolean isSameOrLater(Epoch backupEpoch, Epoch localEpoch) {
        return backupEpoch.getId() == localEpoch.getId()
                || backupEpoch.getAncestorIdsList().contains(localEpoch.getId());
    }

    /** A backup before release 0.7.0 has no cluster id. */
    private static boolean isRelated(Epoch backupEpoch, Epoch localEpoch) {
        return !Epochs.isEmpty(localEpoch)
                && (isSameOrLater(backupEpoch, localEpoch) || isSameOrLater(localEpoch, backupEpoch));
    }

    /** Returns the latest voters that a data directory of this machine names. A replaced node's own may be stale. */
    public static Voters readLocalVoters(ClusterDirectory directory) throws IOException {
        ClusterConfig config = directory.readConfig();
        Voters voters = Voters.ofFirstGeneration(config);
        for (String name : config.listCoordinatorNames()) {
            voters = LogStore.findHeader(new DataDirectoryRecord(directory, name).findDataDirectory(), config)
                    .map(StoreHeader::getVoters)
                    .map(voters::selectLater)
                    .orElse(voters);
        }
        return voters;
    }

    /** Returns the logs of this machine outside {@code excludedDirectory}, by the names of their coordinators. */
    private static Map<String, LogStore.Content> inspectOtherLogs(ClusterDirectory directory, Path excludedDirectory)
            throws IOException {
        ClusterConfig config = directory.readConfig();
        Map<String, LogStore.Content> logsByName = new LinkedHashMap<>();
        for (String name : config.listCoordinatorNames()) {
            Path dataDirectory = new DataDirectoryRecord(directory, name).findDataDirectory();
            if (LogStore.findHeader(dataDirectory, config).isPresent()
                    && !Files.isSameFile(dataDirectory, excludedDirectory)) {
                try (LogStore store = new LogStore(dataDirectory, config)) {
                    logsByName.put(name, inspectLog(store));
                }
            }
        }
        return logsByName;
    }

    private static void checkStopped(ClusterDirectory directory) throws IOException {
        List<String> localNames =
                NodeProcess.listAll(directory).stream().map(NodeProcess::name).toList();
        for (CoordinatorAddress address : directory.readConfig().listNodes()) {
            if (localNames.contains(address.name()) || isListening(address)) {
                throw new InputException(address.name() + " is running or paused; stop every coordinator first");
            }
        }
    }

    /**
     * A paused coordinator answers no call, but its kernel accepts a connection and keeps it open. A proxy in front of
     * a stopped one closes it.
     */
    private static boolean isListening(CoordinatorAddress address) {
        int timeoutMs = (int) ClusterInspector.ANSWER_TIMEOUT.toMillis();
        Socket socket = new Socket();
        try (socket) {
            socket.connect(new InetSocketAddress(address.host(), address.port()), timeoutMs);
            socket.setSoTimeout(timeoutMs);
            return socket.getInputStream().read() >= 0;
        } catch (IOException e) {
            return e instanceof SocketTimeoutException && socket.isConnected();
        }
    }

    /** Returns the pending epoch of the backup {@code file}, which ends at {@code last}, in place of {@code replacedLogs}. */
    public static Epoch createEpoch(List<LogStore.Content> replacedLogs, LogPosition last, Path file) {
        if (last.getTerm() <= 0 || last.getIndex() < 0) {
            throw new InputException(file + ": the backup is damaged: it holds no snapshot");
        }
        return Epochs.createSuccessor(
                        replacedLogs.stream().map(LogStore.Content::epoch).toList())
                .setReplacedEntry(replacedLogs.stream()
                        .map(log -> log.epoch().getPending() ? log.epoch().getReplacedEntry() : log.lastEntry())
                        .reduce(LogPositions.EMPTY, LogPositions::selectLater))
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
