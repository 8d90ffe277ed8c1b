package org.ldfi.campaign.state;

import java.util.List;
import org.ldfi.campaign.proto.LogEntry;

/** Identifies the results that a log without end records, of a release before 0.4.0, cannot restore. */
public final class LossyUpgrades {
    private LossyUpgrades() {}

    /** Returns whether the release that wrote {@code entry} logged end records. */
    public static boolean hasEndRecords(LogEntry entry) {
        return new Step(0, entry.getTimeMs(), entry.getSearchVersion(), entry.getFormatVersion()).hasEndRecords();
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
}
