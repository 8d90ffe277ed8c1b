package org.ldfi.cli;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.report.compare.Comparison.Rerun;
import org.ldfi.report.compare.Rerunner;
import org.ldfi.report.store.CampaignDirectoryWriter;
import org.ldfi.report.text.Formats;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;

/**
 * Reruns experiments on the workers of a cluster, since the client's machine may lack a registered target or have another
 * build of it. Each rerun is a whole-run campaign on one seed and request, whose scope is the experiment's faults.
 *
 * @param definition that of the campaign whose target runs
 * @param targetVersion the version that this campaign saw, if any. An answer of another version does not count
 */
record ClusterRerunner(
        CampaignClient client,
        CampaignDefinition definition,
        @Nullable String targetVersion,
        RunDeadline deadline,
        PrintWriter err)
        implements Rerunner {
    /** Leaves most of the cluster's limit of running campaigns to other clients. */
    private static final int MAX_RUNNING_COUNT = 8;

    /** Ends the wait of a command without {@code --max-duration} if no worker can run the target any more. */
    private static final Duration MAX_DURATION = Duration.ofHours(1);

    /** Returns the function that replaces this machine's rerunner, unless the target is a mesh that this machine has. */
    static UnaryOperator<Rerunner> createAdapter(
            CampaignClient client,
            CampaignDefinition definition,
            CampaignDirectoryWriter writer,
            RunDeadline deadline,
            PrintWriter err) {
        return local -> Manifests.isPinnedByContent(writer.getManifest().targetSpec())
                ? local
                : new ClusterRerunner(
                        client,
                        definition,
                        writer.getDirectory().readResult().scope().targetVersion(),
                        deadline,
                        err);
    }

    @Override
    public List<Rerun> rerunExperiments(List<Experiment> experiments) {
        err.println("Running " + Formats.formatCount(experiments.size(), "earlier finding") + " again on the cluster.");
        List<Rerun> reruns = new ArrayList<>();
        List<Long> campaignIds = new ArrayList<>();
        try (ProgressDisplay display = ProgressDisplay.create(err)) {
            for (int index = 0; index < experiments.size() && deadline.getRemainingMs() > 0; index++) {
                while (campaignIds.size() < Math.min(experiments.size(), index + MAX_RUNNING_COUNT)) {
                    campaignIds.add(client.submitCampaign(createDefinition(experiments.get(campaignIds.size())))
                            .getCampaignId());
                }
                CampaignStatus status;
                do {
                    status = client.getStatus(campaignIds.get(index), ProgressDisplay.UPDATE_INTERVAL);
                    display.showStatus(status);
                } while (!CampaignClient.hasEnded(status) && deadline.getRemainingMs() > 0);
                reruns.addAll(readReruns(experiments.get(index), status));
            }
        } catch (UnavailableException | InputException e) {
            err.println("The cluster does not run them: " + Formats.sanitizeText(String.valueOf(e.getMessage())));
        }
        return reruns;
    }

    private CampaignDefinition createDefinition(Experiment experiment) {
        FaultSet faults = experiment.faults();
        SearchOptions options = new SearchOptions(
                faults.size(),
                faults.size(),
                List.of(experiment.seed()),
                List.of(experiment.request()),
                new FaultFilter(
                        SolverCodec.decodeOptions(definition.getSearchOptions())
                                .filter()
                                .kinds(),
                        faults.getIds(),
                        List.of()),
                SearchOptions.Mode.WHOLE_RUN,
                SearchOptions.Packing.OFF,
                1,
                0,
                List.of(),
                List.of(),
                1);
        return definition.toBuilder()
                .setSubmissionKey("rerun-" + UUID.randomUUID())
                .setSearchOptions(SolverCodec.encodeOptions(options))
                .clearMaxExperiments()
                .setMaxDurationMs(Math.max(1, Math.min(deadline.getRemainingMs(), MAX_DURATION.toMillis())))
                .build();
    }

    private List<Rerun> readReruns(Experiment experiment, CampaignStatus status) {
        CampaignSummary summary = status.getSummary();
        if (targetVersion != null && !targetVersion.equals(summary.getTargetVersion())) {
            return List.of();
        }
        boolean hasFinishedSearch =
                summary.getStopReason() == StopReason.STOP_REASON_COMPLETE || summary.getHasEmptyScope();
        if (status.getFindingsCount() > 0 || !hasFinishedSearch) {
            return CampaignClient.decodeFindings(status).stream()
                    .map(finding ->
                            Rerun.of(finding.experiment(), finding.judgement().withCause(finding.cause()), true))
                    .toList();
        }
        // The whole-run search runs a set only if a run reaches its faults.
        List<Experiment> runExperiments = new ArrayList<>();
        client.exportExperiments(summary.getCampaignId(), counted -> runExperiments.add(counted.experiment()));
        return List.of(new Rerun(experiment, "", runExperiments.contains(experiment), "", "", null));
    }
}
