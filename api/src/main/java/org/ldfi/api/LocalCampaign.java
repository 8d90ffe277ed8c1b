package org.ldfi.api;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ldfi.api.LocalResult.Verdict;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.TargetProvider;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.PinnedTarget;
import org.ldfi.cluster.embedded.EmbeddedCluster;
import org.ldfi.files.SyncedFiles;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.InputException;
import org.ldfi.model.Request;
import org.ldfi.model.Target;
import org.ldfi.solver.Finding;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.diagram.FailingSetDiagram;

/**
 * A campaign on a deterministic {@link Target} in this process. It uses the state machine of {@code ldfi run}, and keeps no files.
 *
 * <pre>{@code
 * LocalResult result = new LocalCampaign(MyTarget::new).setMaxFaults(2).run();
 * }</pre>
 */
public final class LocalCampaign {
    private static final String NAME = "local";
    private static final Duration STATUS_INTERVAL = Duration.ofSeconds(1);

    private final Supplier<Target> targets;
    private int maxFaults = 3;
    private List<Long> seeds = List.of(1L);
    private List<Request> requests = List.of(Request.EMPTY);
    private FaultFilter filter = FaultFilter.DEFAULT;
    private int auditCount = 100;
    private int workerCount = 1;
    private Duration maxDuration = Duration.ZERO;

    private static final class TargetFactory implements TargetProvider.Factory {
        private final Supplier<Target> targets;
        private volatile @Nullable CampaignContext campaign;

        TargetFactory(Supplier<Target> targets) {
            this.targets = targets;
        }

        @Override
        public void joinCampaign(CampaignContext newCampaign) {
            campaign = newCampaign;
        }

        @Override
        public Target openTarget() {
            Target target = targets.get();
            target.joinCampaign(Objects.requireNonNull(campaign));
            return target;
        }
    }

    /** Each worker thread gets its own instance from {@code targets}. */
    public LocalCampaign(Supplier<Target> targets) {
        this.targets = targets;
    }

    /** Sets the most faults in one set. The default is 3. */
    public LocalCampaign setMaxFaults(int count) {
        maxFaults = count;
        return this;
    }

    /** Sets the seeds, each of which is searched. The default is seed 1. */
    public LocalCampaign setSeeds(List<Long> newSeeds) {
        seeds = List.copyOf(newSeeds);
        return this;
    }

    /** Sets the requests, each of which is searched. The default is one without attributes. */
    public LocalCampaign setRequests(List<Request> newRequests) {
        requests = List.copyOf(newRequests);
        return this;
    }

    /** Selects the injection points. The default is all crashes, dropped requests and dropped responses. */
    public LocalCampaign setFilter(FaultFilter newFilter) {
        filter = newFilter;
        return this;
    }

    /** Sets how many predicted fault sets run before a verdict, as a check of the predictions. The default is 100. */
    public LocalCampaign setAuditCount(int count) {
        if (count < 0) {
            throw new InputException("auditCount is " + count + "; expected at least 0");
        }
        auditCount = count;
        return this;
    }

    /** Sets the number of threads. The default is 1. */
    public LocalCampaign setWorkerCount(int count) {
        workerCount = count;
        return this;
    }

    /** Ends the campaign as incomplete after {@code duration}. Zero, the default, sets no limit. */
    public LocalCampaign setMaxDuration(Duration duration) {
        maxDuration = duration;
        return this;
    }

    /**
     * Runs the campaign to its end.
     *
     * @throws org.ldfi.model.InputException if a setting is out of range
     * @throws IllegalStateException if the target keeps reporting that it cannot run
     */
    public LocalResult run() {
        CampaignDefinition definition = createDefinition();
        try {
            Path stateDirectory = Files.createTempDirectory("ldfi-campaign");
            try (EmbeddedCluster cluster =
                    EmbeddedCluster.open(stateDirectory, workerCount, pinnedTarget -> new TargetFactory(targets))) {
                CampaignClient client = new CampaignClient(cluster.getClient());
                long campaignId = client.submitCampaign(definition).getCampaignId();
                return readResult(client, client.awaitEnd(campaignId, STATUS_INTERVAL, LocalCampaign::checkProgress));
            } finally {
                SyncedFiles.deleteTree(stateDirectory);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private CampaignDefinition createDefinition() {
        SearchOptions options = new SearchOptions(
                maxFaults,
                maxFaults,
                seeds,
                requests,
                filter,
                SearchOptions.Mode.GUARDED,
                SearchOptions.Packing.AUTO,
                1,
                auditCount,
                List.of(),
                List.of(),
                workerCount);
        return CampaignDefinition.newBuilder()
                .setSubmissionKey(NAME)
                .setTarget(PinnedTarget.newBuilder().setName(NAME).setIsSelfContained(true))
                .setSearchOptions(SolverCodec.encodeOptions(options))
                .setMaxDurationMs(maxDuration.toMillis())
                .build();
    }

    private static void checkProgress(CampaignStatus status) {
        if (status.hasStall()) {
            throw new IllegalStateException(
                    "the target cannot run: " + status.getStall().getReason());
        }
    }

    private LocalResult readResult(CampaignClient client, CampaignStatus status) {
        CampaignSummary summary = status.getSummary();
        Verdict verdict = switch (summary.getVerdict()) {
            case VERDICT_NO_BUG -> Verdict.NO_BUG;
            case VERDICT_BUGS_FOUND -> Verdict.BUGS_FOUND;
            default -> Verdict.INCOMPLETE;
        };
        List<String> notices = new ArrayList<>();
        if (verdict == Verdict.INCOMPLETE) {
            notices.add(
                    summary.getStopMessage().isEmpty()
                            ? "the campaign ended with " + summary.getStopReason()
                            : summary.getStopMessage());
        }
        status.getCoverage()
                .getOpenGapsList()
                .forEach(gap -> notices.add("coverage gap: " + gap.getMessage()
                        + (gap.getRemedy().isEmpty() ? "" : "; " + gap.getRemedy())));
        status.getCoverage().getLimitsList().forEach(limit -> notices.add("not covered: " + limit.getMessage()));
        notices.addAll(status.getNoticesList());
        List<Finding> findings = CampaignClient.decodeFindings(status);
        FailingSetDiagram sets =
                Finding.addRepresentatives(findings, client.exportFailingSets(summary.getCampaignId()), filter);
        return new LocalResult(
                verdict,
                Finding.countSets(findings, sets),
                sets,
                summary.getExperimentCount(),
                notices.stream().distinct().toList());
    }
}
