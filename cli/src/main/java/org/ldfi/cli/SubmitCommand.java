package org.ldfi.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.GroupSubmitter;
import org.ldfi.campaign.proto.SubmitReply;
import org.ldfi.model.InputException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "submit", description = "Submit a campaign to a cluster, and print its id.")
final class SubmitCommand extends Subcommand {
    @Mixin
    private ClusterOption clusterOption;

    @Option(
            names = "--key",
            paramLabel = "KEY",
            description = "The submission's identity: a repeated key gives the first campaign. Default: a random one.")
    private @Nullable String submissionKey;

    @Option(names = "--resume", description = "Continue the campaign of --key, with the budgets of this command.")
    private boolean resumes;

    @Option(
            names = "--baseline",
            paramLabel = "DIR",
            description = "An earlier campaign's output directory, whose experiments run first.")
    private @Nullable Path baselinePath;

    @Mixin
    private SubmissionOptions submissionOptions;

    @Override
    public Integer call() {
        if (resumes && submissionKey == null) {
            throw new InputException("--resume needs the --key of the campaign to continue");
        }
        try (ClusterConnection cluster = clusterOption.openConnection()) {
            CampaignClient client = cluster.getClient();
            CampaignPlan plan =
                    submissionOptions.createClusterPlan(cluster, client::getClusterStatus, baselinePath, getErr());
            if (submissionKey != null) {
                plan = attachKey(plan, submissionKey, cluster);
            }
            SubmitReply reply =
                    new GroupSubmitter(client, plan.toGroupDefinition(), resumes).submitAllParts(plan.definitions());
            if (!reply.getCreated() && submissionKey != null) {
                getErr().println("The key already names this campaign.");
            }
            getOut().println(reply.getCampaignId());
            return ExitCode.OK;
        }
    }

    private CampaignPlan attachKey(CampaignPlan newPlan, String key, ClusterConnection cluster) {
        CampaignPlan plan = newPlan.withSubmissionKey(key);
        // The key names a running or finished campaign, as it does without --resume.
        if (resumes && cluster.hasStoppedCampaign(key)) {
            cluster.checkResumable(plan.definitions().get(0), "--key");
        }
        return cluster.getClient()
                .findGroup(key)
                .flatMap(GroupManifests::findManifest)
                .map(stored -> plan.withManifest(plan.adoptManifest(stored)))
                .orElse(plan);
    }
}
