package org.ldfi.cluster.launch;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.CoordinatorAddress;
import org.ldfi.cluster.config.PidFile;
import org.ldfi.cluster.node.DataDirectoryRecord;
import org.ldfi.cluster.store.LogStore;
import org.ldfi.cluster.store.ShutdownDeadline;

/** Stops the nodes that run on this machine from a cluster directory. */
public final class Shutdown {
    private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(10);

    private Shutdown() {}

    /**
     * The result of {@link #stopAll}.
     *
     * @param activeCount the number of coordinators that took part in Raft, and so had to write a snapshot
     * @param namesWithoutSnapshot those of them that did not
     */
    public record Result(int nodeCount, int activeCount, List<String> namesWithoutSnapshot) {}

    private record ExpectedSnapshot(String name, Path dataDirectory, long index) {}

    /** Stops the workers first, so that they can deliver their results and leave. */
    public static Result stopAll(ClusterDirectory directory) throws IOException, InterruptedException {
        ClusterConfig config = directory.readConfig();
        List<String> coordinatorNames = config.listCoordinatorNames();
        int workerCount = stopNodes(directory, name -> !coordinatorNames.contains(name));
        List<ExpectedSnapshot> snapshots = new ArrayList<>();
        for (NodeProcess node : NodeProcess.listAll(directory)) {
            if (coordinatorNames.contains(node.name()) && isActive(node, config.getCoordinator(node.name()))) {
                Path dataDirectory = findDataDirectory(directory, node);
                snapshots.add(
                        new ExpectedSnapshot(node.name(), dataDirectory, LogStore.readCommitIndex(dataDirectory)));
            }
        }
        int coordinatorCount = stopNodes(directory, coordinatorNames::contains);
        List<String> namesWithoutSnapshot = new ArrayList<>();
        for (ExpectedSnapshot snapshot : snapshots) {
            if (LogStore.readSnapshotIndex(snapshot.dataDirectory()) < snapshot.index()) {
                namesWithoutSnapshot.add(snapshot.name());
            }
        }
        return new Result(workerCount + coordinatorCount, snapshots.size(), namesWithoutSnapshot);
    }

    /** A coordinator listens on its Raft port only while it takes part in Raft. */
    private static boolean isActive(NodeProcess node, CoordinatorAddress address) {
        return !Addresses.canBind(node.findBindHost().orElse(address.host()), address.raftPort());
    }

    /**
     * Sends SIGTERM to the selected nodes, then SIGKILL to those that have not exited by a {@link ShutdownDeadline}. Returns their number.
     *
     * @throws IOException if one of them still runs
     */
    public static int stopNodes(ClusterDirectory directory, Predicate<String> nameFilter)
            throws IOException, InterruptedException {
        List<NodeProcess> nodes = NodeProcess.listAll(directory).stream()
                .filter(node -> nameFilter.test(node.name()))
                .toList();
        ClusterConfig config = directory.readConfig();
        List<Path> dataDirectories = new ArrayList<>();
        for (NodeProcess node : nodes) {
            if (config.listCoordinatorNames().contains(node.name())) {
                dataDirectories.add(findDataDirectory(directory, node));
            } else if (config.elastic()) {
                new PidFile(directory, node.name()).markStopping();
            }
            node.process().destroy();
        }
        awaitExits(nodes, dataDirectories);
        nodes.forEach(node -> node.process().destroyForcibly());
        awaitExits(nodes, List.of());
        for (NodeProcess node : nodes) {
            if (node.isRunning()) {
                throw new IOException(node.name() + " (pid " + node.process().pid() + ") still runs after SIGKILL");
            }
        }
        return nodes.size();
    }

    private static void awaitExits(List<NodeProcess> nodes, List<Path> dataDirectories) throws InterruptedException {
        new ShutdownDeadline(dataDirectories, TERMINATION_TIMEOUT, System::nanoTime)
                .waitUntil(() -> nodes.stream().noneMatch(node -> node.process().isAlive()));
    }

    private static Path findDataDirectory(ClusterDirectory directory, NodeProcess node) throws IOException {
        return node.findDataDirectory().orElse(new DataDirectoryRecord(directory, node.name()).findDataDirectory());
    }
}
