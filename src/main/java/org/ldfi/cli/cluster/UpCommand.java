package org.ldfi.cli.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.ldfi.campaign.proto.MembershipRequest;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.client.RemoteCluster;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.launch.ClusterReport;
import org.ldfi.cluster.launch.JvmSizing;
import org.ldfi.cluster.launch.Launcher;
import org.ldfi.cluster.launch.Shutdown;
import org.ldfi.cluster.rpc.Rpc;
import org.ldfi.cluster.tls.Role;
import org.ldfi.model.InputException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "up",
        description =
                "Start a cluster on this machine, or restart the nodes that are down, and wait until it is healthy.")
final class UpCommand extends DirectoryCommand {
    @Mixin
    private SizeOptions size;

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

    @Override
    int run(ClusterDirectory directory) throws IOException, InterruptedException {
        ClusterConfig previous = directory.hasConfig() ? directory.readConfig() : null;
        ClusterConfig config = previous == null ? size.createConfig() : size.updateConfig(previous);
        JvmSizing sizing = JvmSizing.fit(
                JvmSizing.getMachineMemoryMib(),
                Launcher.listLocalCoordinators(config).size(),
                config.workerCount(),
                config.workerSlots());
        if (previous == null) {
            directory.create(config);
        } else if (!config.equals(previous)) {
            directory.writeConfig(config);
            stopChangedWorkers(directory, previous, config);
        }
        Launcher launcher = new Launcher(
                directory, new Launcher.Options(sizing, coordinatorJvmOptions, workerJvmOptions, hasHistory));
        getErr().println("Started " + launcher.startMissingNodes() + " nodes; their logs are in "
                + directory.getLogDirectory());
        try (RemoteCluster cluster = RemoteCluster.connect(directory, Role.COORDINATOR)) {
            if (previous != null && previous.minWorkers() != config.minWorkers()) {
                launcher.awaitNodes(cluster.getChannels(), timeout, false);
                Rpc.await(cluster.getClient()
                        .changeMembership(MembershipRequest.newBuilder()
                                .setSetMinWorkers(config.minWorkers())
                                .build()));
            }
            ClusterReport report = launcher.awaitNodes(cluster.getChannels(), timeout, true);
            ReportText.printSummary(report, getOut());
            if (!launcher.isReady(report, true)) {
                getErr().println("ldfi: the cluster is not ready after --timeout; its nodes keep running");
                return ExitCode.INCOMPLETE;
            }
            return ExitCode.OK;
        } catch (InputException e) {
            if (previous == null) {
                Shutdown.stopAll(directory);
            }
            throw e;
        }
    }

    private static void stopChangedWorkers(ClusterDirectory directory, ClusterConfig previous, ClusterConfig config)
            throws IOException, InterruptedException {
        List<String> names = new ArrayList<>(previous.listWorkerNames());
        if (config.workerSlots() == previous.workerSlots()) {
            names.removeAll(config.listWorkerNames());
        }
        Shutdown.stop(directory, names::contains);
    }
}
