package org.ldfi.cli.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.CoordinatorAddress;
import org.ldfi.cluster.launch.Addresses;
import org.ldfi.model.InputException;
import picocli.CommandLine.Option;

/** The options that the connection file records. */
final class SizeOptions {
    private static final int DEFAULT_COORDINATOR_COUNT = 3;
    private static final int DEFAULT_WORKER_COUNT = 4;

    @Option(names = "--coordinators", paramLabel = "N", description = "1, 3, 5 or 7. Default: 3.")
    private @Nullable Integer coordinatorCount;

    @Option(
            names = "--standbys",
            paramLabel = "N",
            description = "Coordinators that wait to replace a missing one."
                    + " Default: 1; with --hosts, the addresses that are left over.")
    private @Nullable Integer standbyCount;

    @Option(
            names = "--replace-after",
            paramLabel = "D",
            description = "How long a coordinator must be missing before a standby replaces it. Default: 5m.")
    private @Nullable Duration replaceAfter;

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST[:PORT]",
            description =
                    "One address for each coordinator, then one for each standby. Each listens on PORT (default 7400),"
                            + " PORT+1 and PORT+2. Default: free ports on loopback.")
    private @Nullable List<String> hosts;

    @Option(names = "--workers", paramLabel = "N", description = "Worker processes. Default: 4.")
    private @Nullable Integer workerCount;

    @Option(names = "--slots", paramLabel = "N", description = "Tasks that each worker runs at once. Default: 1.")
    private @Nullable Integer slotCount;

    @Option(
            names = "--min-workers",
            paramLabel = "N",
            description = "The live worker processes that a verdict needs. Default: 90%% of --workers, rounded up.")
    private @Nullable Integer minWorkers;

    @Option(
            names = "--elastic",
            description = "For a new cluster: each worker that gets SIGTERM lowers min_workers by one, down to half.")
    private boolean isElastic;

    @Option(
            names = "--snapshot-threshold",
            paramLabel = "BYTES",
            description = "The least growth of the log between two snapshots. Default: 67108864.")
    private @Nullable Long snapshotThresholdBytes;

    boolean hasMinWorkers() {
        return minWorkers != null;
    }

    ClusterConfig createConfig() {
        int count = selectCoordinatorCount();
        ClusterConfig.checkCoordinatorCount(count);
        List<CoordinatorAddress> nodes = createAddresses(count);
        int workers = Objects.requireNonNullElse(workerCount, DEFAULT_WORKER_COUNT);
        return updateConfig(new ClusterConfig(
                ClusterConfig.FORMAT_VERSION,
                UUID.randomUUID().toString(),
                nodes.subList(0, count),
                nodes.subList(count, nodes.size()),
                ClusterConfig.DEFAULT_REPLACE_AFTER_MS,
                workers,
                1,
                computeDefaultMinWorkers(workers),
                isElastic,
                ClusterConfig.DEFAULT_SNAPSHOT_THRESHOLD_BYTES));
    }

    /** The number of voters is odd, so the last of an even number of hosts is a standby. */
    private int selectCoordinatorCount() {
        if (coordinatorCount != null) {
            return coordinatorCount;
        }
        return hosts == null
                ? DEFAULT_COORDINATOR_COUNT
                : hosts.size() - Objects.requireNonNullElse(standbyCount, hosts.size() % 2 == 0 ? 1 : 0);
    }

    private List<CoordinatorAddress> createAddresses(int count) {
        if (hosts == null) {
            int standbys = Objects.requireNonNullElse(standbyCount, count == 1 ? 0 : 1);
            ClusterConfig.checkStandbyCount(count, standbys);
            return Addresses.chooseLocal(count, standbys);
        }
        int expectedCount = count + Objects.requireNonNullElse(standbyCount, Math.max(0, hosts.size() - count));
        if (hosts.size() != expectedCount) {
            throw new InputException("--hosts has %d addresses, expected %d: one for each coordinator and standby"
                    .formatted(hosts.size(), expectedCount));
        }
        return Addresses.parseAll(hosts, count);
    }

    /** Returns 90% of {@code workers}, rounded up, so that a few dead workers do not block every verdict. */
    static int computeDefaultMinWorkers(int workers) {
        return Math.max(1, workers - workers / 10);
    }

    /** Applies the options that were given to an existing cluster, whose coordinators they cannot change. */
    ClusterConfig updateConfig(ClusterConfig config) {
        List<CoordinatorAddress> coordinators = config.coordinators();
        if (coordinatorCount != null && coordinatorCount != coordinators.size()) {
            throw new InputException(
                    "--coordinators is " + coordinatorCount + ", but the cluster has " + coordinators.size());
        }
        if (standbyCount != null && standbyCount != config.standbys().size()) {
            throw new InputException("--standbys is " + standbyCount + ", but the cluster has "
                    + config.standbys().size() + "; see 'ldfi cluster add-standby'");
        }
        if (hosts != null && !Addresses.parseAll(hosts, coordinators.size()).equals(config.listNodes())) {
            throw new InputException("--hosts differs from the cluster's addresses; use 'ldfi cluster replace'");
        }
        if (isElastic && !config.elastic()) {
            throw new InputException("--elastic is given, but the cluster was created without it");
        }
        int workers = Objects.requireNonNullElse(workerCount, config.workerCount());
        return new ClusterConfig(
                config.formatVersion(),
                config.clusterId(),
                coordinators,
                config.standbys(),
                replaceAfter == null ? config.replaceAfterMs() : replaceAfter.toMillis(),
                workers,
                Objects.requireNonNullElse(slotCount, config.workerSlots()),
                Objects.requireNonNullElse(
                        minWorkers,
                        workers == config.workerCount() ? config.minWorkers() : computeDefaultMinWorkers(workers)),
                config.elastic(),
                Objects.requireNonNullElse(snapshotThresholdBytes, config.snapshotThresholdBytes()));
    }
}
