package org.ldfi.cluster.config;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ldfi.model.InputException;
import tools.jackson.databind.node.ObjectNode;

/**
 * The content of the connection file, {@code cluster.json}.
 *
 * @param coordinators the coordinators that vote when the cluster is created; see {@link Voters}
 * @param standbys the coordinators that wait to replace a voter
 * @param replaceAfterMs how long a voter must be missing before a standby replaces it
 * @param workerCount the number of worker processes that {@code cluster up} starts
 * @param workerSlots the number of workers in each worker process
 * @param minWorkers the initial {@code min_workers}; the log holds the current value
 * @param elastic whether the departure of a worker lowers {@code min_workers}
 * @param snapshotThresholdBytes the least growth of the log between two snapshots
 */
public record ClusterConfig(
        int formatVersion,
        String clusterId,
        List<CoordinatorAddress> coordinators,
        List<CoordinatorAddress> standbys,
        long replaceAfterMs,
        int workerCount,
        int workerSlots,
        int minWorkers,
        boolean elastic,
        long snapshotThresholdBytes) {
    public static final int FORMAT_VERSION = 2;
    public static final long DEFAULT_REPLACE_AFTER_MS = 5 * 60_000;
    public static final int MAX_STANDBY_COUNT = 7;
    public static final int MAX_WORKER_COUNT = 10_000;
    public static final long DEFAULT_SNAPSHOT_THRESHOLD_BYTES = 64 << 20;
    private static final long MIN_REPLACE_AFTER_MS = 1000;
    private static final long MIN_SNAPSHOT_THRESHOLD_BYTES = 4096;
    private static final Set<Integer> COORDINATOR_COUNTS = Set.of(1, 3, 5, 7);

    public ClusterConfig {
        if (formatVersion != FORMAT_VERSION) {
            throw new InputException("format_version is " + formatVersion + ", expected " + FORMAT_VERSION);
        }
        coordinators = List.copyOf(coordinators);
        checkCoordinatorCount(coordinators.size());
        standbys = List.copyOf(standbys);
        checkStandbyCount(coordinators.size(), standbys.size());
        checkDistinct(Stream.concat(coordinators.stream(), standbys.stream()).toList());
        if (replaceAfterMs < MIN_REPLACE_AFTER_MS) {
            throw new InputException(
                    "replace_after_ms is " + replaceAfterMs + ", expected at least " + MIN_REPLACE_AFTER_MS);
        }
        if (workerCount < 0 || workerSlots < 1 || (long) workerCount * workerSlots > MAX_WORKER_COUNT) {
            throw new InputException("%d worker processes with %d slots each; expected 0 to %d workers in all"
                    .formatted(workerCount, workerSlots, MAX_WORKER_COUNT));
        }
        if (minWorkers < 1) {
            throw new InputException("min_workers is " + minWorkers + ", expected at least 1");
        }
        if (snapshotThresholdBytes < MIN_SNAPSHOT_THRESHOLD_BYTES) {
            throw new InputException("snapshot_threshold_bytes is " + snapshotThresholdBytes + ", expected at least "
                    + MIN_SNAPSHOT_THRESHOLD_BYTES);
        }
    }

    /** Converts a file of format version 1, which has no standbys, and adds the key that files of release 0.4.0 lack. */
    static void upgradeFormat(ObjectNode tree) {
        if (tree.path("format_version").equals(tree.numberNode(1))) {
            tree.put("format_version", FORMAT_VERSION).put("replace_after_ms", DEFAULT_REPLACE_AFTER_MS);
            tree.putArray("standbys");
        }
        tree.putIfAbsent("elastic", tree.booleanNode(false));
    }

    public static void checkStandbyCount(int coordinatorCount, int standbyCount) {
        if (standbyCount < 0 || standbyCount > MAX_STANDBY_COUNT) {
            throw new InputException(standbyCount + " standbys; expected 0 to " + MAX_STANDBY_COUNT);
        }
        if (coordinatorCount == 1 && standbyCount > 0) {
            throw new InputException("a standby needs at least 3 coordinators, because a majority must outlive one");
        }
    }

    public static void checkCoordinatorCount(int count) {
        if (!COORDINATOR_COUNTS.contains(count)) {
            throw new InputException(count + " coordinators; expected 1, 3, 5 or 7");
        }
    }

    /** Checks that {@code name} is safe as a file name. */
    public static void checkName(String name) {
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,99}")) {
            throw new InputException("the name '" + name + "' must be 1 to 100 letters, digits, '.', '_' or '-'");
        }
    }

    private static void checkDistinct(List<CoordinatorAddress> coordinators) {
        Set<String> values = new HashSet<>();
        for (CoordinatorAddress coordinator : coordinators) {
            for (String value : List.of(
                    coordinator.name(),
                    coordinator.formatAddress(coordinator.port()),
                    coordinator.formatAddress(coordinator.raftPort()),
                    coordinator.formatAddress(coordinator.metricsPort()))) {
                if (!values.add(value)) {
                    throw new InputException(value + " is listed twice");
                }
            }
        }
    }

    /** Returns the coordinators and the standbys. */
    public List<CoordinatorAddress> listNodes() {
        return Stream.concat(coordinators.stream(), standbys.stream()).toList();
    }

    public CoordinatorAddress getCoordinator(String name) {
        return listNodes().stream()
                .filter(coordinator -> coordinator.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new InputException("the cluster has no coordinator named '%s'; it has %s"
                        .formatted(name, String.join(", ", listCoordinatorNames()))));
    }

    /** Returns the names of the coordinators and the standbys. */
    public List<String> listCoordinatorNames() {
        return listNodes().stream().map(CoordinatorAddress::name).toList();
    }

    /** Returns the names of the worker processes that {@code cluster up} starts. */
    public List<String> listWorkerNames() {
        return IntStream.range(0, workerCount)
                .mapToObj(index -> "worker-" + index)
                .toList();
    }

    /** Returns the cluster id and the Raft addresses. Coordinators cooperate only if these are equal. */
    public String describeMembership() {
        return describeNodes(coordinators) + (standbys.isEmpty() ? "" : describeNodes(standbys));
    }

    /** Returns the cluster id and the Raft addresses of {@code nodes}. */
    public String describeNodes(List<CoordinatorAddress> nodes) {
        return clusterId
                + nodes.stream()
                        .map(coordinator ->
                                coordinator.name() + "=" + coordinator.formatAddress(coordinator.raftPort()))
                        .sorted()
                        .toList();
    }

    public ClusterConfig withCoordinator(CoordinatorAddress replacement) {
        UnaryOperator<CoordinatorAddress> replaceNode =
                node -> node.name().equals(replacement.name()) ? replacement : node;
        return withNodes(
                coordinators.stream().map(replaceNode).toList(),
                standbys.stream().map(replaceNode).toList());
    }

    public ClusterConfig withStandby(CoordinatorAddress standby) {
        return withNodes(
                coordinators,
                Stream.concat(standbys.stream(), Stream.of(standby)).toList());
    }

    private ClusterConfig withNodes(List<CoordinatorAddress> newCoordinators, List<CoordinatorAddress> newStandbys) {
        return new ClusterConfig(
                formatVersion,
                clusterId,
                newCoordinators,
                newStandbys,
                replaceAfterMs,
                workerCount,
                workerSlots,
                minWorkers,
                elastic,
                snapshotThresholdBytes);
    }
}
