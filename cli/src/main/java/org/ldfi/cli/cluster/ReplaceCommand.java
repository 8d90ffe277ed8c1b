package org.ldfi.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import org.jspecify.annotations.Nullable;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.client.CoordinatorChannels;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.CoordinatorAddress;
import org.ldfi.cluster.launch.Addresses;
import org.ldfi.cluster.launch.Launcher;
import org.ldfi.cluster.launch.Recovery;
import org.ldfi.cluster.launch.Shutdown;
import org.ldfi.cluster.node.DataDirectoryRecord;
import org.ldfi.cluster.store.LogStore;
import org.ldfi.cluster.tls.Role;
import org.ldfi.files.DirectoryLock;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "replace",
        description = "Replace a coordinator by one with an empty disk, optionally at another address. A"
                + " coordinator that a standby has replaced becomes a standby.")
final class ReplaceCommand extends DirectoryCommand {
    @Parameters(paramLabel = "NAME", description = "The coordinator, such as coordinator-1.")
    private String name;

    @Option(names = "--host", paramLabel = "HOST[:PORT]", description = "The new address. Default: the present one.")
    private @Nullable String host;

    @Mixin
    private LaunchOptions launch;

    @Override
    int run(ClusterDirectory directory) throws IOException, InterruptedException {
        if (!Files.isWritable(directory.root()) || !directory.hasConfig()) {
            return replaceCoordinator(directory);
        }
        // Two commands would each count the log that the other is about to remove.
        try (DirectoryLock unused =
                DirectoryLock.acquire(directory.getRunDirectory().resolve("replace"))) {
            return replaceCoordinator(directory);
        }
    }

    private int replaceCoordinator(ClusterDirectory directory) throws IOException, InterruptedException {
        ClusterConfig previous = directory.readConfig();
        CoordinatorAddress previousAddress = previous.getCoordinator(name);
        ClusterConfig config = previous.withCoordinator(host == null ? previousAddress : Addresses.parse(name, host));
        try (CoordinatorChannels channels = CoordinatorChannels.open(directory, Role.COORDINATOR)) {
            Recovery.checkReplaceable(previous, channels, name);
        }
        getOut().println("A majority of the coordinators hold the log without " + name + ", so nothing is lost.");
        boolean isMoved = !config.equals(previous);
        if (isMoved) {
            directory.writeConfig(config);
        }
        // A read-only cluster directory records no data directories, and cannot hold the logs of started nodes.
        if (!Files.isWritable(directory.root())
                || Launcher.listLocalCoordinators(config).size()
                        < config.listNodes().size()) {
            printSteps(config.getCoordinator(name), isMoved);
            return ExitCode.OK;
        }
        // Every node reads the addresses when it starts.
        Shutdown.stopNodes(directory, nodeName -> isMoved || nodeName.equals(name));
        try (LogStore store = new LogStore(new DataDirectoryRecord(directory, name).findDataDirectory(), config)) {
            store.archiveLog();
        }
        return launch.startAndAwait(directory, config, getOut(), getErr());
    }

    private void printSteps(CoordinatorAddress address, boolean isMoved) {
        if (isMoved) {
            getOut().println("Run 'ldfi cluster certificates', so that the certificate names the new host.");
            getOut().println("Copy cluster.json and the certificates to every machine, and restart the other"
                    + " coordinators, then the workers.");
        }
        getOut().printf(
                        "On %s, with an empty data directory, run: ldfi coordinator --dir DIR --name %s%n",
                        address.host(), name);
    }
}
