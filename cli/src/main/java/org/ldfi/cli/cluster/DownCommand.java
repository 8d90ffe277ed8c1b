package org.ldfi.cli.cluster;

import java.io.IOException;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.launch.Shutdown;
import picocli.CommandLine.Command;

@Command(
        name = "down",
        description = "Stop the nodes on this machine. Their data stays, and 'up' resumes the campaigns.")
final class DownCommand extends DirectoryCommand {
    @Override
    int run(ClusterDirectory directory) throws IOException, InterruptedException {
        Shutdown.Result result = Shutdown.stopAll(directory);
        getOut().println("Stopped " + result.nodeCount() + " nodes.");
        if (result.namesWithoutSnapshot().isEmpty()) {
            return ExitCode.OK;
        }
        getErr().println("ldfi: " + String.join(", ", result.namesWithoutSnapshot())
                + " stopped without writing a snapshot, as on a full or slow disk. Nothing is lost; before an upgrade,"
                + " repair the disk, start the cluster and stop it again.");
        return result.namesWithoutSnapshot().size() < result.activeCount() ? ExitCode.OK : ExitCode.INCOMPLETE;
    }
}
