package org.ldfi.campaign.state;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.ldfi.campaign.CoverageCodec;
import org.ldfi.campaign.DiscoveryKey;
import org.ldfi.campaign.proto.CoverageMessage;
import org.ldfi.campaign.proto.Discovery;
import org.ldfi.campaign.proto.DiscoveryRecord;
import org.ldfi.campaign.proto.FailedRun;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.ScopeLimit;
import org.ldfi.solver.Search;
import org.ldfi.solver.SolverCodec;

/** The logged {@linkplain CampaignContext discoveries} of one campaign, and the rules for the results that they invalidate. */
public final class Discoveries {
    /** The task id of a report that has only discoveries. */
    public static final long TASK_ID = -2;

    private static final ScopeLimit TURN_LIMIT = new ScopeLimit(
            CampaignContext.TURN_LIMIT_KIND,
            "",
            "changes to shared state by other campaigns, or by services that a paused or killed worker had not stopped when its turn ended");

    private final List<Discovery> discoveries = new ArrayList<>();
    private final Set<DiscoveryKey> keys = new HashSet<>();
    private final DiscoveryRecord.Builder record;
    private CoverageTable coverage = new CoverageTable();
    private boolean needsOneMachine;

    Discoveries(DiscoveryRecord initialRecord) {
        this.record = initialRecord.toBuilder().clearDiscoveries();
        initialRecord.getDiscoveriesList().forEach(this::addDiscovery);
    }

    /** Returns the discoveries from {@code startIndex} on. */
    public List<Discovery> listDiscoveries(int startIndex) {
        return discoveries.subList(Math.max(0, Math.min(startIndex, discoveries.size())), discoveries.size());
    }

    /** Returns whether the workers of only one machine may run experiments at any time. */
    public boolean needsOneMachine() {
        return needsOneMachine;
    }

    /**
     * Adds the discoveries of {@code report} that are new, and returns why they invalidate the results, or an empty string.
     * Those of another build are not logged, so their keys stay free for the campaign's build.
     */
    String applyReport(TaskReport report, WorkerIdentity worker, Campaign campaign, Membership membership) {
        String lastReason = "";
        for (Discovery discovery : report.getDiscoveriesList()) {
            // The services of any build may share state with those of another machine.
            if ((discovery.getNeedsOneMachine()
                            || campaign.getTargetChecks().acceptDiscovery(discovery, worker.getWorkerId()))
                    && !keys.contains(DiscoveryKey.of(discovery))) {
                String reason = findRestartReason(discovery, campaign.getData(), membership);
                addDiscovery(discovery.toBuilder().setRestartReason(reason).build());
                if (!reason.isEmpty()) {
                    record.setPendingRestartReason(reason);
                    lastReason = reason;
                }
            }
        }
        return lastReason;
    }

    /** Returns an empty string if {@code discovery} invalidates no result. */
    private static String findRestartReason(Discovery discovery, CampaignData data, Membership membership) {
        if (discovery.hasFailedExperiment() && data.hasPass(discovery.getFailedExperiment())) {
            return "a run of ["
                    + SolverCodec.decodeExperiment(discovery.getFailedExperiment())
                            .faults() + "] failed after that set had passed";
        }
        if (discovery.getNeedsOneMachine()
                && membership
                                .streamMembers()
                                .map(WorkerIdentity::getMachine)
                                .distinct()
                                .count()
                        > 1) {
            return "the services of different machines may share state, so only one machine runs them at a time";
        }
        return discovery.getRestartReason();
    }

    private void addDiscovery(Discovery discovery) {
        discoveries.add(discovery);
        keys.add(DiscoveryKey.of(discovery));
        coverage.applyDiscovery(discovery);
        needsOneMachine |= discovery.getNeedsOneMachine();
    }

    /** Returns whether {@code report} belongs to an earlier search, or is a pass that began without a failure of its experiment. */
    boolean isOutdated(TaskReport report) {
        for (Discovery discovery : listDiscoveries(report.getDiscoveryCount())) {
            if (!discovery.getRestartReason().isEmpty()
                    || (discovery.hasFailedExperiment()
                            && report.getResult().hasRan()
                            && TargetChecks.isPass(report.getResult().getRan().getJudgement())
                            && discovery
                                    .getFailedExperiment()
                                    .equals(TaskReports.parseRun(report).getExperiment()))) {
                return true;
            }
        }
        return false;
    }

    CoverageMessage.Builder getCoverage() {
        CoverageMessage.Builder message = coverage.toMessage();
        return needsOneMachine ? message.addLimits(CoverageCodec.encodeLimit(TURN_LIMIT)) : message;
    }

    /** Returns the logged failures whose experiments have no result in {@code search}. */
    List<FailedRun> listUnansweredFailures(Search search) {
        return discoveries.stream()
                .filter(discovery -> discovery.hasFailedExperiment()
                        && search.findJudgement(SolverCodec.decodeExperiment(discovery.getFailedExperiment())) == null)
                .map(discovery -> FailedRun.newBuilder()
                        .setExperiment(discovery.getFailedExperiment())
                        .setReason(discovery.getFailureReason())
                        .build())
                .distinct()
                .toList();
    }

    boolean isRestartPending() {
        return !record.getPendingRestartReason().isEmpty();
    }

    void recordRestart(int discardedExperimentCount) {
        if (discardedExperimentCount > 0) {
            record.setDiscardedExperimentCount(record.getDiscardedExperimentCount() + discardedExperimentCount)
                    .setLastRestartReason(record.getPendingRestartReason());
        }
        record.clearPendingRestartReason();
    }

    List<String> listNotices() {
        return record.getDiscardedExperimentCount() == 0
                ? List.of()
                : List.of("the search started again, because " + record.getLastRestartReason()
                        + "; experiments that it discarded and does not count: "
                        + record.getDiscardedExperimentCount());
    }

    /** Makes the workers drop their tasks, and outdates the results of those, since a new search gives the ids another meaning. */
    void invalidateTasks() {
        addDiscovery(Discovery.newBuilder()
                .setText("{\"discardedSearch\":true}")
                .setRestartReason("the search was discarded")
                .build());
    }

    /** Returns the discoveries that open or close a coverage gap, without any other effect. */
    List<Discovery> listGapDiscoveries() {
        return discoveries.stream()
                .filter(Discovery::hasGap)
                .map(discovery -> Discovery.newBuilder()
                        .setText(discovery.getText())
                        .setGap(discovery.getGap())
                        .build())
                .toList();
    }

    /**
     * Forgets what the target of another search version may not understand.
     *
     * @param keepsGaps whether experiments stay counted, which may not run and show their gaps again
     */
    void clearDiscoveries(boolean keepsGaps) {
        List<Discovery> kept = keepsGaps ? listGapDiscoveries() : List.of();
        discoveries.clear();
        keys.clear();
        coverage = new CoverageTable();
        record.clear();
        needsOneMachine = false;
        kept.forEach(this::addDiscovery);
    }

    DiscoveryRecord toRecord() {
        return record.clone().addAllDiscoveries(discoveries).build();
    }
}
