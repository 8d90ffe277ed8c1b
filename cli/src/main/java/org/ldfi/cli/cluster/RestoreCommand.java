package org.ldfi.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.Voters;
import org.ldfi.cluster.launch.Backups;
import org.ldfi.cluster.launch.Launcher;
import org.ldfi.cluster.node.DataDirectoryRecord;
import org.ldfi.model.InputException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Make a stopped or new cluster continue from a backup.")
final class RestoreCommand extends DirectoryCommand {
    @Parameters(paramLabel = "FILE", description = "A file that 'ldfi cluster backup' wrote.")
    private Path file;

    @Option(
            names = "--name",
            paramLabel = "NAME",
            description = "A coordinator of this machine. Default: its first voter.")
    private @Nullable String name;

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "That coordinator's data. Default: the directory that it last used, or DIR/nodes/NAME.")
    private @Nullable Path dataDirectory;

    @Override
    int run(ClusterDirectory directory) throws IOException {
        Voters voters = Backups.readLocalVoters(directory);
        String coordinatorName = selectCoordinator(voters);
        DataDirectoryRecord record = new DataDirectoryRecord(directory, coordinatorName);
        Path destination = dataDirectory == null ? record.findDataDirectory() : dataDirectory;
        List<String> unreadNames = Backups.restoreBackup(directory, file, coordinatorName, destination);
        record.recordDataDirectory(destination);
        getOut().printf(
                        "Wrote the backup to %s. Start %s with that data directory, and the other coordinators.%n"
                                + "Once they have copied it, what was acknowledged after the backup is no longer served; each keeps its"
                                + " previous log as superseded-TIME/.%n",
                        destination, coordinatorName);
        if (unreadNames.isEmpty()) {
            return ExitCode.OK;
        }
        getOut().printf(
                        "This machine has no log of %s. If one is ahead of the logs here, the cluster waits, and 'ldfi cluster status'"
                                + " asks for 'ldfi cluster recover'.%n",
                        String.join(", ", unreadNames));
        // The voters start only with an answer from each other, but they do not wait for a replaced node.
        if (!voters.listNonVoterNames().isEmpty()) {
            getErr().printf(
                            "The restore is unconfirmed: only those logs show whether a standby has replaced %s, whose backup the cluster"
                                    + " would then ignore. If 'ldfi cluster status' lists it as unused-backup after the start, restore on a voter.%n",
                            coordinatorName);
            return ExitCode.INCOMPLETE;
        }
        return ExitCode.OK;
    }

    /** Both options together may name a coordinator of another address, whose volume is mounted here. */
    private String selectCoordinator(Voters voters) {
        ClusterConfig config = voters.config();
        if (name != null) {
            config.getCoordinator(name);
            if (dataDirectory != null) {
                return name;
            }
        }
        return Launcher.listLocalCoordinators(config).stream()
                .filter(localName -> name == null || localName.equals(name))
                .min(Comparator.comparing(localName -> !voters.contains(localName)))
                .orElseThrow(
                        () -> new InputException(
                                (name == null ? "no coordinator has" : name + " does not have")
                                        + " an address of this machine; run restore on a coordinator's machine, or give both --name and --data-dir"));
    }
}
