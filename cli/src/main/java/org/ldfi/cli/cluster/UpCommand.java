package org.ldfi.cli.cluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.MarkerFile;
import org.ldfi.cluster.launch.LocalClusters;
import org.ldfi.cluster.launch.Shutdown;
import org.ldfi.model.InputException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "up",
        description =
                "Start a cluster on this machine, or restart the nodes that are down, and wait until it is healthy.")
final class UpCommand extends DirectoryCommand {
    @Mixin
    private SizeOptions size;

    @Mixin
    private LaunchOptions launch;

    @Mixin
    private UpgradeOption upgrade;

    @Override
    int run(ClusterDirectory directory) throws IOException, InterruptedException {
        if (!directory.hasConfig()) {
            return createCluster(directory);
        }
        upgrade.checkLatestLog(directory);
        launch.addCoordinatorArguments(upgrade.listArguments());
        return restartCluster(directory);
    }

    private int createCluster(ClusterDirectory directory) throws IOException, InterruptedException {
        ClusterConfig config = size.createConfig();
        LaunchOptions.fitMachine(config);
        directory.create(config);
        LocalClusters.OF_USER.addCluster(directory);
        try {
            return launch.startAndAwait(directory, config, getOut(), getErr());
        } catch (InputException e) {
            Shutdown.stopAll(directory);
            throw e;
        }
    }

    private int restartCluster(ClusterDirectory directory) throws IOException, InterruptedException {
        ClusterConfig previous = directory.readConfig();
        ClusterConfig config = size.updateConfig(previous);
        LaunchOptions.fitMachine(config);
        if (size.hasMinWorkers()) {
            MarkerFile.MIN_WORKERS_PENDING.create(directory);
        } else if (config.workerCount() != previous.workerCount()) {
            MarkerFile.DEFAULT_MIN_WORKERS_PENDING.create(directory);
            MarkerFile.MIN_WORKERS_PENDING.delete(directory);
        }
        if (!config.equals(previous)) {
            directory.writeConfig(config);
            List<String> changedNames = new ArrayList<>(previous.listWorkerNames());
            if (config.workerSlots() == previous.workerSlots()) {
                changedNames.removeAll(config.listWorkerNames());
            }
            Shutdown.stopNodes(directory, changedNames::contains);
        }
        return launch.startAndAwait(directory, config, getOut(), getErr());
    }
}
