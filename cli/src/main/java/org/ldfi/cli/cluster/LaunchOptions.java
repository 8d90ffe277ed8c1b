package org.ldfi.cli.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.proto.MembershipRequest;
import org.ldfi.campaign.proto.WorkerState;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.client.RemoteCluster;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.MarkerFile;
import org.ldfi.cluster.launch.ClusterReport;
import org.ldfi.cluster.launch.JvmSizing;
import org.ldfi.cluster.launch.Launcher;
import org.ldfi.cluster.tls.Role;
import picocli.CommandLine.Option;

/** The options of a command that starts local nodes. */
final class LaunchOptions {
    @Option(names = "--timeout", paramLabel = "D", description = "How long to wait for the nodes. Default: 3m.")
    private Duration timeout = Duration.ofMinutes(3);

    @Option(
            names = "--history",
            description = "Make each started worker append its history to logs/NAME.history.jsonl.")
    private boolean hasHistory;

    @Option(names = "--coordinator-jvm-option", paramLabel = "OPTION", description = "Repeatable, such as -Xmx16g.")
    private List<String> coordinatorJvmOptions = new ArrayList<>();

    @Option(names = "--worker-jvm-option", paramLabel = "OPTION", description = "Repeatable, such as -Xmx2g.")
    private List<String> workerJvmOptions = new ArrayList<>();

    private final List<String> coordinatorArguments = new ArrayList<>();

    void addCoordinatorArguments(List<String> arguments) {
        coordinatorArguments.addAll(arguments);
    }

    /** Throws an {@code InputException} if the nodes do not fit this machine. */
    static JvmSizing fitMachine(ClusterConfig config) {
        return JvmSizing.fitNodes(
                JvmSizing.getMachineMemoryMib(),
                Launcher.listLocalCoordinators(config).size(),
                config.workerCount(),
                config.workerSlots());
    }

    /**
     * Starts the nodes that are down, prints the status once they are ready, and returns the exit code.
     */
    int startAndAwait(ClusterDirectory directory, ClusterConfig config, PrintWriter out, PrintWriter err)
            throws IOException, InterruptedException {
        Launcher launcher = new Launcher(
                directory,
                new Launcher.Options(
                        fitMachine(config), coordinatorJvmOptions, workerJvmOptions, coordinatorArguments, hasHistory));
        err.println(
                "Started " + launcher.startMissingNodes() + " nodes; their logs are in " + directory.getLogDirectory());
        try (RemoteCluster cluster = RemoteCluster.connect(directory, Role.COORDINATOR)) {
            logPendingMinWorkers(directory, config, new CampaignClient(cluster.getClient(), timeout));
            ClusterReport report = launcher.awaitReady(cluster.getChannels(), timeout);
            ReportText.printSummary(report, out);
            if (!launcher.isReady(report)) {
                err.println("ldfi: the cluster is not ready; its nodes keep running");
                return ExitCode.INCOMPLETE;
            }
            return ExitCode.OK;
        }
    }

    private static void logPendingMinWorkers(ClusterDirectory directory, ClusterConfig config, CampaignClient client)
            throws IOException {
        boolean isExplicit = MarkerFile.MIN_WORKERS_PENDING.exists(directory);
        if (!isExplicit && !MarkerFile.DEFAULT_MIN_WORKERS_PENDING.exists(directory)) {
            return;
        }
        List<String> activeNames = new ArrayList<>(config.listWorkerNames());
        client.getClusterStatus().getWorkersList().stream()
                .filter(worker -> worker.getState() == WorkerState.WORKER_STATE_RETIRED)
                .forEach(worker -> activeNames.remove(worker.getWorkerId()));
        int minWorkers = isExplicit ? config.minWorkers() : SizeOptions.computeDefaultMinWorkers(activeNames.size());
        client.changeMembership(
                MembershipRequest.newBuilder().setSetMinWorkers(minWorkers).build());
        MarkerFile.DEFAULT_MIN_WORKERS_PENDING.delete(directory);
        MarkerFile.MIN_WORKERS_PENDING.delete(directory);
    }
}
