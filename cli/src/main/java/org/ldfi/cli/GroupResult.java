package org.ldfi.cli;

import java.util.Optional;
import org.ldfi.campaign.GroupStatus;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.store.Verdict;

/** What the parts of a campaign on a cluster amount to. A missing part counts as an incomplete one. */
final class GroupResult {
    private GroupResult() {}

    /** Returns nothing while a part runs, or a {@code run} may yet start one that the verdict needs. */
    static Optional<Verdict> findVerdict(GroupStatus group) {
        if (group.isRunning()) {
            return Optional.empty();
        }
        Verdict verdict = Verdict.combineVerdicts(group.parts().stream()
                .map(part -> part.map(ResultExporter::getVerdict).orElse(Verdict.INCOMPLETE))
                .toList());
        return verdict == Verdict.INCOMPLETE && group.isDriven() ? Optional.empty() : Optional.of(verdict);
    }

    static boolean hasEnded(GroupStatus group) {
        return findVerdict(group).isPresent();
    }

    /** Returns the label of the verdict, or "running". */
    static String describeState(GroupStatus group) {
        return findVerdict(group).map(StoreJson::toLabel).orElse("running");
    }

    /** Returns the exit code of {@code wait}. */
    static int getExitCode(GroupStatus group) {
        return group.parts().stream()
                .mapToInt(part -> part.map(summary -> ExitCode.ofCampaign(
                                ResultExporter.getStopReason(summary), summary.getConfirmedFindingCount()))
                        .orElse(ExitCode.INCOMPLETE))
                .reduce(ExitCode.OK, ExitCode::combineCodes);
    }
}
