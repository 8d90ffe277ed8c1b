package org.ldfi.targets.external;

import org.jspecify.annotations.Nullable;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.Evidence;
import org.ldfi.model.FaultSet;

/** Keeps a campaign from passing if its target has answered an experiment again, in another way. Thread-safe. */
final class SecondAnswerCheck {
    private static final String GAP_KIND = "second-answer";

    private volatile @Nullable CampaignContext campaign;

    /** The last answer that a process gave in turn. {@code faults} is null for a probe. */
    record LastAnswer(Answer answer, @Nullable FaultSet faults) {}

    void joinCampaign(CampaignContext newCampaign) {
        campaign = newCampaign;
    }

    /** Opens a coverage gap if {@code extra}, which no experiment awaits, is for an earlier one and is no copy of {@code last}. */
    void checkAnswer(Answer extra, LastAnswer last) {
        CampaignContext context = campaign;
        if (context == null || extra.id() > last.answer().id() || isCopy(extra, last.answer())) {
            return;
        }
        String subject = extra.id() == last.answer().id() && last.faults() != null
                ? "the fault set [" + last.faults() + "] with "
                        + describeOutcome(last.answer().evidence()) + ", and then"
                : "an earlier experiment";
        context.openGap(
                "second answer",
                new CoverageGap(
                        GAP_KIND,
                        "",
                        "the target answered " + subject + " again with " + describeOutcome(extra.evidence()),
                        "write one answer for each experiment, with its id, after all checks of the run have ended"));
    }

    private static boolean isCopy(Answer extra, Answer first) {
        return extra.id() == first.id()
                && extra.evidence().equals(first.evidence())
                && extra.traces().equals(first.traces());
    }

    private static String describeOutcome(Evidence evidence) {
        if (evidence.passed() == null) {
            return "no outcome";
        }
        return (evidence.passed() ? "'pass'" : "'fail'")
                + (evidence.reason() == null ? "" : " (" + evidence.reason() + ")");
    }
}
