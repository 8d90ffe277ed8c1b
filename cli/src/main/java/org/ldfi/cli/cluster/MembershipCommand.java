package org.ldfi.cli.cluster;

import java.io.IOException;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.proto.ClusterStatus;
import org.ldfi.campaign.proto.MembershipRequest;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.client.RemoteCluster;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.MarkerFile;
import org.ldfi.cluster.tls.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** A command that changes the workers' membership in the log. */
abstract class MembershipCommand extends DirectoryCommand {
    abstract MembershipRequest createRequest();

    @Override
    final int run(ClusterDirectory directory) throws IOException {
        try (RemoteCluster cluster = RemoteCluster.connect(directory, Role.COORDINATOR)) {
            ClusterStatus status = new CampaignClient(cluster.getClient()).changeMembership(createRequest());
            if (createRequest().hasSetMinWorkers()) {
                MarkerFile.MIN_WORKERS_PENDING.delete(directory);
                MarkerFile.DEFAULT_MIN_WORKERS_PENDING.delete(directory);
            }
            getOut().printf(
                            "%d workers are live; min_workers is %d.%n",
                            status.getLiveWorkerCount(), status.getMinWorkers());
        }
        return ExitCode.OK;
    }

    @Command(
            name = "retire",
            description = "Remove a worker for good, and lower min_workers if the rest cannot meet it.")
    static final class Retire extends MembershipCommand {
        @Parameters(paramLabel = "NAME", description = "The worker, such as worker-7.")
        private String name;

        @Override
        MembershipRequest createRequest() {
            return MembershipRequest.newBuilder().setRetireWorkerId(name).build();
        }
    }

    @Command(name = "set-min-workers", description = "Set the number of live worker processes that a verdict needs.")
    static final class SetMinWorkers extends MembershipCommand {
        @Parameters(paramLabel = "N", description = "The new min_workers.")
        private int count;

        @Override
        MembershipRequest createRequest() {
            return MembershipRequest.newBuilder().setSetMinWorkers(count).build();
        }
    }
}
