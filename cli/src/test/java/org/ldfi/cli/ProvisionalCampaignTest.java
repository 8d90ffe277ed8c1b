package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.Target;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.compare.Rerunner;
import org.ldfi.targets.ProvisionalAnswers;
import org.ldfi.targets.TargetFactory;

class ProvisionalCampaignTest {
    @Test
    void workOfRestartedSearchesIsReportedApartFromTheCounts() {
        ProvisionalCampaign campaign =
                new ProvisionalCampaign(new TwiceInvalidAnswers(), new PrintWriter(Writer.nullWriter()));
        CampaignStatus status = CampaignStatus.newBuilder()
                .setSummary(CampaignSummary.newBuilder()
                        .setExperimentCount(10)
                        .setRoundCount(2)
                        .setCompleteUpTo(1))
                .build();

        CampaignStatus reported =
                campaign.repeatSearch(null, () -> campaign.confirmStatus(status, new RunDeadline(0, () -> 0)));

        assertThat(reported.getSummary().getExperimentCount()).isEqualTo(10);
        assertThat(reported.getSummary().getRoundCount()).isEqualTo(2);
        assertThat(reported.getNoticesList()).anyMatch(notice -> notice.contains("20 experiments in 4 rounds"));
    }

    @Test
    void rerunsOfEarlierFindingsRepeatUntilTheirAnswersAreFinal() {
        ProvisionalCampaign campaign =
                new ProvisionalCampaign(new TwiceInvalidAnswers(), new PrintWriter(Writer.nullWriter()));
        AtomicInteger attemptCount = new AtomicInteger();
        Experiment experiment = new Experiment(1, Request.EMPTY, FaultSet.EMPTY);
        Rerunner rerunner = experiments -> List.of(
                new Comparison.Rerun(experiment, "", true, "attempt " + attemptCount.incrementAndGet(), "", null));

        assertThat(campaign.wrapRerunner(rerunner, new RunDeadline(0, () -> 0)).rerunExperiments(List.of(experiment)))
                .extracting(Comparison.Rerun::reason)
                .containsExactly("attempt 3");
    }

    private static final class TwiceInvalidAnswers implements TargetFactory, ProvisionalAnswers {
        private final Deque<String> invalidations = new ArrayDeque<>(List.of("late work", "more late work"));

        @Override
        public Target openTarget() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Optional<ProvisionalAnswers> deferLateWork() {
            return Optional.of(this);
        }

        @Override
        public void beginSearch(Path directory, boolean isResumed) {}

        @Override
        public @Nullable String pollInvalidation() {
            return null;
        }

        @Override
        public @Nullable String awaitConfirmation() {
            return invalidations.poll();
        }

        @Override
        public Duration getLateWindow() {
            return Duration.ZERO;
        }

        @Override
        public List<String> listNotices() {
            return List.of();
        }

        @Override
        public void abortWork() {}
    }
}
