package org.ldfi.cli;

import static org.ldfi.report.text.Formats.formatCount;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.model.Experiment;
import org.ldfi.report.text.Formats;

/** Describes how far an unfinished whole-run search got in its first incomplete size, and beyond it. */
final class RemainingWork {
    private final CampaignSummary summary;
    private final int size;
    private long sizeRunCount;
    private long largerRunCount;

    RemainingWork(CampaignSummary summary) {
        this.summary = summary;
        this.size = summary.hasCompleteUpTo() ? summary.getCompleteUpTo() + 1 : 0;
    }

    void countExperiment(Experiment experiment) {
        int faultCount = experiment.faults().size();
        sizeRunCount += faultCount == size && !experiment.isProbe() ? 1 : 0;
        largerRunCount += faultCount > size ? 1 : 0;
    }

    /** Returns the notices for a search up to {@code maxFaults}, once all its experiments are counted. */
    List<String> listNotices(int maxFaults) {
        List<String> notices = new ArrayList<>();
        long pendingCount = summary.getPendingCandidateCount();
        if (pendingCount > 0 && summary.getCurrentSize() == size && sizeRunCount > 0) {
            notices.add(String.format(
                    Locale.ROOT,
                    "%.1f%% of the experiments with %s have run; the other %,d need about %s at this campaign's rate",
                    100.0 * sizeRunCount / (sizeRunCount + pendingCount),
                    size == 0 ? "no fault" : formatCount(size, "fault"),
                    pendingCount,
                    Formats.formatDuration(
                            (double) summary.getElapsedMs() * pendingCount / summary.getExperimentCount())));
        }
        if (largerRunCount > 0 && size < maxFaults) {
            String sizes = size + 1 == maxFaults ? "" : (size + 1) + " to ";
            notices.add("sets of " + sizes + formatCount(maxFaults, "fault") + " were searched with "
                    + formatCount(largerRunCount, "experiment") + ", which can find bugs but cannot rule them out");
        }
        return notices;
    }
}
