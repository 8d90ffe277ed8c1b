package org.ldfi.cli.cluster;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.KnownClusters;
import org.ldfi.cli.Subcommand;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.model.InputException;
import org.ldfi.report.text.Formats;
import picocli.CommandLine.Option;

/** A command on a cluster directory. */
abstract class DirectoryCommand extends Subcommand {
    @Option(
            names = {"--dir", "--cluster"},
            required = true,
            paramLabel = "DIR",
            order = 0,
            description = "The cluster directory.")
    private Path root;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        KnownClusters.addCluster(root);
        try {
            return run(new ClusterDirectory(root));
        } catch (NoSuchFileException e) {
            throw new InputException(e.getFile() + ": no such file or directory", e);
        } catch (AccessDeniedException e) {
            throw new InputException(e.getFile() + ": permission denied", e);
        } catch (FileSystemException e) {
            throw new InputException(String.valueOf(e.getMessage()), e);
        } catch (UnavailableException e) {
            getErr().println("ldfi: the cluster is unavailable: "
                    + Formats.sanitizeLines(String.valueOf(e.getMessage())));
            return ExitCode.INCOMPLETE;
        }
    }

    abstract int run(ClusterDirectory directory) throws IOException, InterruptedException;
}
