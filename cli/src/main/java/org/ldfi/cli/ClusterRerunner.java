package org.ldfi.cli;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.model.CapacityException;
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
        LongSupplier remainingMs,
        PrintWriter err)
        implements Rerunner {
    /** Leaves most of the cluster's limit of running campaigns to other clients. */
    private static final int MAX_RUNNING_COUNT = 8;

    /** Ends the wait of a command without {@code --max-duration} if no worker can run the target any more. */
    private static final Duration MAX_DURATION = Duration.ofHours(1);

    /** Returns the function that replaces this machine's rerunner. Single runs of a mesh stay on this machine. */
    static UnaryOperator<Rerunner> createAdapter(
            CampaignClient client,
            CampaignDefinition definition,
            CampaignDirectoryWriter writer,
            RunDeadline deadline,
            PrintWriter err) {
        return local -> {
            Rerunner remote = new ClusterRerunner(
                    client,
                    definition,
                    writer.getDirectory().readResult().scope().targetVersion(),
                    deadline::getRemainingMs,
                    err);
            return Manifests.isPinnedByContent(writer.getManifest().targetSpec())
                    ? Rerunner.of(local, remote::searchScopes)
                    : remote;
        };
    }

    @Override
    public List<Rerun> rerunExperiments(List<Experiment> experiments) {
        err.println("Running " + Formats.formatCount(experiments.size(), "earlier finding") + " again on the cluster.");
        return runCampaigns(experiments, false);
    }

    @Override
    public List<Rerun> searchScopes(List<Experiment> experiments) {
        err.println("Searching for other fault sets of " + Formats.formatCount(experiments.size(), "earlier finding")
                + ".");
        return runCampaigns(experiments, true);
    }

    private List<Rerun> runCampaigns(List<Experiment> experiments, boolean isSearch) {
        SearchOptions options = SolverCodec.decodeOptions(definition.getSearchOptions());
        Map<SearchOptions, List<Experiment>> experimentsByScope = experiments.stream()
                .collect(Collectors.groupingBy(
                        experiment -> createScope(options, experiment, isSearch),
                        LinkedHashMap::new,
                        Collectors.toList()));
        List<Map.Entry<SearchOptions, List<Experiment>>> scopes = List.copyOf(experimentsByScope.entrySet());
        List<Rerun> reruns = new ArrayList<>();
        List<Long> campaignIds = new ArrayList<>();
        try (ProgressDisplay display = ProgressDisplay.create(err)) {
            for (int index = 0; index < scopes.size() && remainingMs.getAsLong() > 0; index++) {
                while (campaignIds.size() < Math.min(scopes.size(), index + MAX_RUNNING_COUNT)) {
                    campaignIds.add(
                            submitCampaign(scopes.get(campaignIds.size()).getKey()));
                }
                CampaignStatus status;
                do {
                    status = client.getStatus(campaignIds.get(index), ProgressDisplay.UPDATE_INTERVAL);
                    display.showStatus(status);
                } while (!CampaignClient.hasEnded(status) && !status.hasStall() && remainingMs.getAsLong() > 0);
                for (Experiment experiment : scopes.get(index).getValue()) {
                    reruns.addAll(
                            readReruns(experiment, scopes.get(index).getKey().filter(), status, isSearch));
                }
                if (status.hasStall()) {
                    client.cancelCampaign(campaignIds.get(index));
                }
            }
        } catch (UnavailableException | InputException e) {
            err.println("The cluster does not run them: " + Formats.sanitizeText(String.valueOf(e.getMessage())));
        }
        return reruns.stream().distinct().toList();
    }

    /** Narrows {@code options} to the seed, request and size of {@code experiment} and, unless {@code isSearch}, to its faults. */
    private static SearchOptions createScope(SearchOptions options, Experiment experiment, boolean isSearch) {
        FaultSet given = isSearch ? selectGivenFaults(options, experiment) : FaultSet.EMPTY;
        FaultSet faults = options.filter().withGiven(given).removeGivenFaults(experiment.faults());
        return new SearchOptions(
                faults.size(),
                options.maxCrashes() < options.maxFaults()
                        ? Math.min(options.maxCrashes(), faults.size())
                        : faults.size(),
                List.of(experiment.seed()),
                List.of(experiment.request()),
                isSearch
                        ? options.filter().withGiven(given)
                        : new FaultFilter(options.filter().kinds(), faults.getIds(), List.of()),
                isSearch ? options.mode() : SearchOptions.Mode.WHOLE_RUN,
                isSearch ? options.packing() : SearchOptions.Packing.OFF,
                1,
                isSearch ? options.auditCount() : 0,
                List.of(),
                List.of(),
                isSearch ? options.workerCount() : 1,
                List.of(),
                isSearch ? options.auditBudgetMs() : 0,
                options.avoidsProbes(),
                null);
    }

    private static FaultSet selectGivenFaults(SearchOptions options, Experiment experiment) {
        return FaultSet.parse(options.filter().given().stream()
                .filter(experiment.faults().getIds()::contains)
                .toList());
    }

    /** Waits while the cluster is full. */
    private long submitCampaign(SearchOptions options) {
        CampaignDefinition.Builder rerun = definition.toBuilder()
                .setSubmissionKey("rerun-" + UUID.randomUUID())
                .setSearchOptions(SolverCodec.encodeOptions(options))
                .clearMaxExperiments();
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                rerun.setMaxDurationMs(Math.max(1, Math.min(remainingMs.getAsLong(), MAX_DURATION.toMillis())));
                return client.submitCampaign(rerun.build()).getCampaignId();
            } catch (CapacityException e) {
                if (remainingMs.getAsLong() <= CampaignDriver.CAPACITY_RETRY_INTERVAL.toMillis()) {
                    throw e;
                }
                if (attemptCount == 1) {
                    err.println("Waiting for capacity: " + Formats.sanitizeText(String.valueOf(e.getMessage())));
                }
                LockSupport.parkNanos(CampaignDriver.CAPACITY_RETRY_INTERVAL.toNanos());
            }
        }
    }

    private List<Rerun> readReruns(Experiment experiment, FaultFilter filter, CampaignStatus status, boolean isSearch) {
        CampaignSummary summary = status.getSummary();
        if (status.hasStall() && status.getFindingsCount() == 0) {
            return List.of(Rerun.ofProblem(
                    experiment,
                    status.getStall().getReason().lines().findFirst().orElse("")));
        }
        if (!hasSameBuild(summary)) {
            return List.of();
        }
        List<Rerun> reruns = new ArrayList<>();
        CampaignClient.decodeFindings(status)
                .forEach(finding -> reruns.add(Rerun.of(
                        filter.addGivenFaults(finding.experiment()),
                        finding.judgement().withCause(finding.cause()),
                        true)));
        if (!isComplete(status)) {
            return reruns;
        }
        // No search goes beyond a request that fails without faults.
        if (isSearch && reruns.stream().noneMatch(Rerun::isFaultFreeFailure)) {
            reruns.add(Rerun.ofCompleteSearch(experiment));
        } else if (reruns.isEmpty()) {
            // The whole-run search runs a set only if a run reaches its faults.
            List<Experiment> runExperiments = new ArrayList<>();
            client.exportExperiments(summary.getCampaignId(), counted -> runExperiments.add(counted.experiment()));
            reruns.add(new Rerun(experiment, "", runExperiments.contains(experiment), "", "", null));
        }
        return reruns;
    }

    private static boolean isComplete(CampaignStatus status) {
        CampaignSummary summary = status.getSummary();
        return summary.getStopReason() == StopReason.STOP_REASON_COMPLETE
                || summary.getHasEmptyScope()
                || (summary.getStopReason() == StopReason.STOP_REASON_UNTESTED
                        && status.getCoverage().getOpenGapsList().stream()
                                .noneMatch(gap -> Rerunner.isWithholdingGap(gap.getKind())));
    }

    private boolean hasSameBuild(CampaignSummary summary) {
        // A version may be a constant, so the checksums that the first campaign pinned count too.
        return (targetVersion == null || targetVersion.equals(summary.getTargetVersion()))
                && client.listCampaigns().stream()
                        .filter(first -> first.getSubmissionKey().equals(definition.getSubmissionKey()))
                        .flatMap(first -> first.getBuildChecksumsMap().entrySet().stream())
                        .allMatch(pinned -> pinned.getValue()
                                .equals(summary.getBuildChecksumsOrDefault(pinned.getKey(), pinned.getValue())));
    }
}
