package org.ldfi.campaign.state;

import java.util.List;
import org.ldfi.campaign.proto.FailureKind;
import org.ldfi.campaign.proto.LogEntry;

/** Identifies the results that only the release which wrote a log can derive from its entries. That release's snapshot holds them. */
public final class LossyUpgrades {
    /** A coordinator before 0.7.0 applies entries while it writes its last snapshot, and exits at most this long after its signal. */
    private static final long MAX_SHUTDOWN_TIME_MS = 10_000;

    private LossyUpgrades() {}

    /** Returns whether {@code state} may be that of a coordinator that has stopped cleanly, with a snapshot of {@code snapshotTimeMs}. */
    public static boolean mayHaveStoppedCleanly(CampaignStateMachine state, long snapshotTimeMs) {
        return snapshotTimeMs > 0 && state.getTimeMs() - snapshotTimeMs <= MAX_SHUTDOWN_TIME_MS;
    }

    /** Returns whether the release that wrote {@code entry} logged end records, as all do since 0.4.0. */
    public static boolean hasEndRecords(LogEntry entry) {
        return createStep(entry).hasEndRecords();
    }

    /** Returns whether {@code entry} may hold an attempt without an answer that does not name its experiment, as before 0.7.0. */
    public static boolean mayHoldUnnamedAttempt(LogEntry entry) {
        return !createStep(entry).hasFullReports()
                && (entry.hasChunk()
                        || entry.getCommandsList().stream()
                                .flatMap(command -> command.getReports().getReportsList().stream())
                                .anyMatch(report -> report.getFailure().getKind() == FailureKind.FAILURE_KIND_TARGET));
    }

    /** Returns the ids of the campaigns that had ended, and in {@code state} lack part of their result or run again. */
    public static List<Long> findAffectedCampaigns(CampaignStateMachine state) {
        return state.getCampaigns().stream()
                .filter(campaign -> campaign.isRunning()
                        ? campaign.toRecord().getMayHaveEnded()
                        : campaign.getStatus(state.getTimeMs()).getIsReconstructed())
                .map(Campaign::getId)
                .toList();
    }

    /** Returns the ids of the campaigns without an end record that may have counted such attempts as a result. */
    public static List<Long> findCampaignsWithUnnamedResults(CampaignStateMachine state) {
        return state.getCampaigns().stream()
                .filter(campaign -> campaign.isRunning()
                        ? campaign.getFailedAttempts().hasRepeatedTargetFailure()
                        : campaign.isEndPending() && campaign.toRecord().getHasUnknownResult())
                .map(Campaign::getId)
                .toList();
    }

    private static Step createStep(LogEntry entry) {
        return new Step(0, entry.getTimeMs(), entry.getSearchVersion(), entry.getFormatVersion());
    }
}
