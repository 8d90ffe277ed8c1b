package org.ldfi.cli.cluster;

import java.io.IOException;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.CoordinatorAddress;
import org.ldfi.cluster.launch.LocalClusters;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "init", description = "Create a cluster directory and its certificates, without starting a node.")
final class ClusterInitCommand extends DirectoryCommand {
    @Mixin
    private SizeOptions size;

    @Override
    int run(ClusterDirectory directory) throws IOException {
        ClusterConfig config = size.createConfig();
        directory.create(config);
        LocalClusters.OF_USER.addCluster(directory);
        getOut().println("Created " + directory.root() + ". Copy it to each machine, then run:");
        for (CoordinatorAddress address : config.listNodes()) {
            getOut().printf("  on %s: ldfi coordinator --dir DIR --name %s%n", address.host(), address.name());
        }
        getOut().printf("  on each worker machine: ldfi worker --dir DIR --name worker-N%n");
        if (config.standbys().isEmpty() && config.coordinators().size() > 1) {
            getOut().println("The cluster has no standby, so a lost coordinator blocks verdicts until you replace it."
                    + " 'ldfi cluster add-standby --dir DIR HOST' adds one.");
        }
        return ExitCode.OK;
    }
}
