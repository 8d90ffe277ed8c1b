package org.ldfi.cli;

import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.GroupSubmitter;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.SubmitReply;
import org.ldfi.cli.report.PartBaselines;
import org.ldfi.mesh.PartSelection;
import org.ldfi.model.InputException;
import org.ldfi.report.compare.WarmStart;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.PartsManifest;
import org.ldfi.solver.SearchOptions;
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
            Optional<PartSelection> selection = submissionOptions.selectParts();
            SubmitReply reply = selection.filter(PartSelection::isDivided).isPresent()
                    ? submitParts(cluster, selection.orElseThrow())
                    : submitCampaign(cluster, selection.orElse(null));
            if (!reply.getCreated() && submissionKey != null) {
                getErr().println("The key already names this campaign.");
            }
            getOut().println(reply.getCampaignId());
            return ExitCode.OK;
        }
    }

    private SubmitReply submitParts(ClusterConnection cluster, PartSelection selection) {
        PartDefinitions definitions =
                submissionOptions.createPartDefinitions(selection, cluster.getClient()::getClusterStatus, baselinePath);
        PartsManifest manifest = submissionKey == null
                ? definitions.manifest()
                : definitions.manifest().withSubmissionKey(submissionKey);
        return new GroupSubmitter(cluster.getClient(), GroupManifests.toDefinition(manifest), resumes)
                .submitAllParts(definitions.definitions());
    }

    private SubmitReply submitCampaign(ClusterConnection cluster, @Nullable PartSelection selection) {
        if (selection != null) {
            baselinePath = PartBaselines.selectBaseline(baselinePath, selection, getErr());
        }
        CampaignDefinition definition = submissionOptions.createClusterDefinition(
                cluster, cluster.getClient()::getClusterStatus, this::readWarmStart, getErr());
        if (submissionKey != null) {
            definition = definition.toBuilder().setSubmissionKey(submissionKey).build();
        }
        // The key names a finished campaign, as it does without --resume.
        if (resumes && !cluster.hasFinishedCampaign(definition.getSubmissionKey())) {
            cluster.checkResumable(definition, "--key");
        }
        return resumes
                ? cluster.getClient().submitOrResume(definition)
                : cluster.getClient().submitCampaign(definition);
    }

    private SearchOptions readWarmStart(SearchOptions options) {
        return baselinePath == null ? options : WarmStart.addGuesses(CampaignDirectory.open(baselinePath), options);
    }
}
