package org.ldfi.campaign.state;

import java.util.List;
import org.ldfi.campaign.proto.AttemptFailure;
import org.ldfi.campaign.proto.CampaignRecord;
import org.ldfi.campaign.proto.FailureKind;
import org.ldfi.solver.proto.TaskResultMessage;

/** Counts the experiments that passed only in a new process, since no finding tells the user what the earlier process did. */
final class RetriedPasses {
    private RetriedPasses() {}

    /** Counts {@code result} if it is a pass, and the target caused one of the earlier {@code failures} of its task. */
    static void countResult(CampaignRecord.Builder record, TaskResultMessage result, List<AttemptFailure> failures) {
        if (!result.hasRan() || !TargetChecks.isPass(result.getRan().getJudgement())) {
            return;
        }
        failures.stream()
                .filter(failure -> failure.getKind() == FailureKind.FAILURE_KIND_TARGET)
                .findFirst()
                .ifPresent(failure -> {
                    if (record.getRetriedPassCount() == 0) {
                        record.setFirstRetriedFailure(failure.getMessage().replace("\n", ": "));
                    }
                    record.setRetriedPassCount(record.getRetriedPassCount() + 1);
                });
    }

    static List<String> listNotices(CampaignRecord.Builder record) {
        return record.getRetriedPassCount() == 0
                ? List.of()
                : List.of("experiments that got no usable answer, and then passed in a new process: "
                        + record.getRetriedPassCount() + "; at the first, " + record.getFirstRetriedFailure());
    }
}
