package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ldfi.campaign.proto.Blocker;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;

class ProgressDisplayTest {
    private final StringWriter output = new StringWriter();

    @Test
    void plainDisplayPrintsOccasionalLinesWithTheTimeLeft() {
        try (ProgressDisplay display = new ProgressDisplay(new PrintWriter(output), false)) {
            IntStream.rangeClosed(0, 7)
                    .forEach(second -> display.showStatus(createStatus(second).build()));
        }

        assertThat(output.toString().lines())
                .containsExactly(
                        "[1.0s] size 3/3, 9,000 candidates, 1,000 experiments, 1 finding",
                        "[6.0s] size 3/3, 4,000 candidates, 6,000 experiments, 1 finding, 2.0s to 8.0s left");
    }

    @Test
    void timeLeftIsShownOnlyInTheLastSizeOfAWholeRunSearch() {
        CampaignSummary start = createStatus(0).getSummary();
        CampaignSummary current = createStatus(6).getSummary();

        assertThat(ProgressDisplay.formatLine(current, start)).endsWith(" left");
        assertThat(ProgressDisplay.formatLine(
                        current.toBuilder().setSearchMode("GUARDED").build(), start))
                .endsWith("finding");
        assertThat(ProgressDisplay.formatLine(
                        current.toBuilder().setMaxFaults(4).build(), start))
                .endsWith("finding");
    }

    @Test
    void longProofShowsItsJobsAndNoShareThatRestsNearTheEnd() {
        CampaignSummary summary = createStatus(0)
                .getSummaryBuilder()
                .setProofDecidedShare(0.98769)
                .setProofFinishedJobCount(700)
                .setProofRemainingJobCount(31)
                .setProofService("shop")
                .setProofCounter("retries")
                .build();

        assertThat(ProgressDisplay.formatLine(summary, summary))
                .endsWith(
                        ", 98.76% of the sets decided, 700 solver jobs done, at least 31 jobs left, now in shop, counter retries");
        assertThat(ProgressDisplay.formatLine(
                        summary.toBuilder().setProofDecidedShare(0.999999).build(), summary))
                .endsWith("finding, 700 solver jobs done, at least 31 jobs left, now in shop, counter retries");
    }

    @Test
    void timeLeftWaitsUntilSeveralSlowExperimentsHaveRunInTurn() {
        CampaignSummary start = createStatus(0).getSummary();
        CampaignSummary.Builder current =
                start.toBuilder().setExperimentCount(200).setExperimentTimeMs(200 * 36_000);

        assertThat(ProgressDisplay.formatLine(current.setElapsedMs(40_000).build(), start))
                .endsWith("finding");
        assertThat(ProgressDisplay.formatLine(current.setElapsedMs(110_000).build(), start))
                .endsWith(" left");
    }

    @Test
    void terminalDisplayRedrawsOneLineAndErasesIt() {
        try (ProgressDisplay display = new ProgressDisplay(new PrintWriter(output), true)) {
            IntStream.range(0, 3)
                    .forEach(second -> display.showStatus(createStatus(second).build()));
        }

        assertThat(output.toString())
                .contains("2,000 experiments")
                .doesNotContain("\n")
                .endsWith("\r\033[K");
    }

    @Test
    void blockerIsPrintedOnceWithItsRemedyAndWithoutControlCharacters() {
        CampaignStatus status = createStatus(0)
                .addVerdictBlockers(
                        Blocker.newBuilder().setReason("worker\033 is silent").setRemedy("restart it"))
                .build();
        try (ProgressDisplay display = new ProgressDisplay(new PrintWriter(output), false)) {
            display.showStatus(status);
            display.showStatus(status);
        }

        assertThat(output.toString().lines()).containsExactly("No verdict yet: worker  is silent; restart it");
    }

    private static CampaignStatus.Builder createStatus(int second) {
        return CampaignStatus.newBuilder()
                .setSummary(CampaignSummary.newBuilder()
                        .setElapsedMs(1000L * second)
                        .setMaxFaults(3)
                        .setCurrentSize(3)
                        .setSearchMode("WHOLE_RUN")
                        .setPendingCandidateCount(10_000 - 1000L * second)
                        .setExperimentCount(1000L * second)
                        .setConfirmedFindingCount(1));
    }
}
