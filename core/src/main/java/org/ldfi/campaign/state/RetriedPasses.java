package org.ldfi.campaign.state;

import java.util.List;
import org.ldfi.campaign.proto.AttemptFailure;
import org.ldfi.campaign.proto.CampaignRecord;
import org.ldfi.campaign.proto.CampaignRecord.RetriedPassRecord;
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
                    RetriedPassRecord.Builder passes = findOrAddRecord(record, failure);
                    passes.setExperimentCount(passes.getExperimentCount() + 1);
                });
    }

    private static RetriedPassRecord.Builder findOrAddRecord(CampaignRecord.Builder record, AttemptFailure failure) {
        String workerId = failure.getWorker().getWorkerId();
        return record.getRetriedPassesBuilderList().stream()
                .filter(passes -> passes.getWorkerId().equals(workerId))
                .findAny()
                .orElseGet(() -> record.addRetriedPassesBuilder()
                        .setWorkerId(workerId)
                        .setFirstFailure(failure.getMessage().replace("\n", ": ")));
    }

    /** The failures of a worker that was left out have a notice already. */
    static List<String> listNotices(CampaignRecord.Builder record, TargetChecks targetChecks) {
        List<RetriedPassRecord> passes = record.getRetriedPassesList().stream()
                .filter(each -> !targetChecks.hasProblem(each.getWorkerId()))
                .toList();
        return passes.isEmpty()
                ? List.of()
                : List.of("experiments that got no usable answer, and then passed in a new process: "
                        + passes.stream()
                                .mapToInt(RetriedPassRecord::getExperimentCount)
                                .sum()
                        + "; at the first, " + passes.get(0).getFirstFailure());
    }
}
