package org.ldfi.campaign.state;

import java.util.Collection;
import org.ldfi.campaign.proto.Priority;

/** The workers that each running campaign can count on when it plans a round. */
public final class WorkerShares {
    private static final int LEVEL_COUNT = 3;

    /** For each level, the running campaigns that have it or a higher one. */
    private final int[] campaignCounts = new int[LEVEL_COUNT];

    /** @param openCampaigns those without an end record, which are equal on a coordinator that has lost the search of one */
    WorkerShares(Collection<Campaign> openCampaigns) {
        for (Campaign campaign : openCampaigns) {
            for (int level = getLevel(campaign.getTenant().getPriority()); level >= 0; level--) {
                campaignCounts[level]++;
            }
        }
    }

    /** Returns the slots that campaigns of lower priorities leave to those of higher ones, even while these are idle. */
    public static int countPrioritySlots(int slotCount) {
        return slotCount / 2;
    }

    /** Returns 0 for the lowest priority, and one more for each higher one. */
    private static int getLevel(Priority priority) {
        return switch (priority) {
            case PRIORITY_LOW -> 0;
            case PRIORITY_NORMAL, UNRECOGNIZED -> 1;
            case PRIORITY_HIGH -> 2;
        };
    }

    int computeShare(Priority priority, int workerCount) {
        int equalShare = workerCount / campaignCounts[0];
        int priorityShare = countPrioritySlots(workerCount) / campaignCounts[getLevel(priority)];
        return Math.max(1, Math.max(equalShare, priorityShare));
    }
}
