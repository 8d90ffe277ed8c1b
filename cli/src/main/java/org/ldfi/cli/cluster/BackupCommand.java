package org.ldfi.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.client.CoordinatorChannels;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.launch.Backups;
import org.ldfi.cluster.tls.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Write everything that the running cluster has acknowledged to a file.")
final class BackupCommand extends DirectoryCommand {
    @Parameters(paramLabel = "FILE", description = "The file to create.")
    private Path file;

    @Override
    int run(ClusterDirectory directory) throws IOException, InterruptedException {
        try (CoordinatorChannels channels = CoordinatorChannels.open(directory, Role.COORDINATOR)) {
            Backups.writeBackup(channels, directory.readConfig(), file);
        }
        getOut().println("Wrote " + file + " (" + Files.size(file) + " bytes).");
        return ExitCode.OK;
    }
}
