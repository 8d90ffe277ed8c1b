package org.ldfi.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.launch.JvmSizing;
import org.ldfi.cluster.node.CoordinatorNode;
import org.ldfi.cluster.node.HeapFailureHandler;
import org.ldfi.cluster.raft.Member;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one coordinator. */
@Command(name = "coordinator", description = "Run one coordinator or standby of a cluster, in the foreground.")
public final class CoordinatorCommand extends NodeCommand {
    @Option(
            names = "--bind",
            paramLabel = "ADDRESS",
            description = "The address to listen on, such as 0.0.0.0. Default: the coordinator's host in cluster.json.")
    private @Nullable String bindHost;

    @Mixin
    private UpgradeOption upgrade;

    @Override
    void checkName(ClusterConfig config, String nodeName) {
        config.getCoordinator(nodeName);
    }

    @Override
    List<String> listJvmOptions(ClusterConfig config, long nodeMemoryMib) {
        return JvmSizing.fitSingleNode(nodeMemoryMib, 1).listCoordinatorOptions();
    }

    @Override
    void runNode(ClusterDirectory directory, String nodeName, Path nodeDirectory, CountDownLatch stop)
            throws IOException, InterruptedException {
        Member.UpgradeCheck check = () -> upgrade.checkLog(directory, nodeName, nodeDirectory);
        // Only the rejoin shows whether a later log of a peer replaces this one.
        boolean hasPeers = directory.readConfig().coordinators().size() > 1;
        if (!hasPeers) {
            check.checkLog();
        }
        HeapFailureHandler.installHandler();
        new CoordinatorNode(directory, nodeName, nodeDirectory, bindHost, hasPeers ? check : () -> {}).run(stop);
    }
}
