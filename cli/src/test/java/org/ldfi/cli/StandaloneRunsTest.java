package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.Writer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.Target;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.compare.Rerunner;
import org.ldfi.targets.TargetFactory;

class StandaloneRunsTest {
    private static final Experiment EXPERIMENT = new Experiment(1, Request.EMPTY, FaultSet.EMPTY);

    private final TwiceInvalidFactory factory = new TwiceInvalidFactory();
    private final StandaloneRuns runs =
            new StandaloneRuns(factory, List.of(), new RunDeadline(0, () -> 0), new PrintWriter(Writer.nullWriter()));

    @Test
    void rerunsOfEarlierFindingsRepeatUntilTheirAnswersAreVerified() {
        AtomicInteger attemptCount = new AtomicInteger();
        Rerunner rerunner = experiments -> List.of(
                new Comparison.Rerun(EXPERIMENT, "", true, "attempt " + attemptCount.incrementAndGet(), "", null));

        assertThat(runs.wrapRerunner(rerunner).rerunExperiments(List.of(EXPERIMENT)))
                .extracting(Comparison.Rerun::reason)
                .containsExactly("attempt 3");
    }

    @Test
    void passWithAnOpenGapIsNoAnswer() {
        Rerunner rerunner = experiments -> {
            factory.campaign.openGap("", new CoverageGap("late-call", "", "a call came late", ""));
            return List.of(new Comparison.Rerun(EXPERIMENT, "", true, "", "", null));
        };

        assertThat(runs.wrapRerunner(rerunner).rerunExperiments(List.of(EXPERIMENT)))
                .isEmpty();
    }

    private static final class TwiceInvalidFactory implements TargetFactory {
        private final Deque<String> restartReasons = new ArrayDeque<>(List.of("late work", "more late work"));
        private CampaignContext campaign;

        @Override
        public Target openTarget() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void joinCampaign(CampaignContext newCampaign) {
            campaign = newCampaign;
        }

        @Override
        public void verifyAnswers() {
            if (!restartReasons.isEmpty()) {
                campaign.restartSearch("", restartReasons.remove());
            }
        }
    }
}
