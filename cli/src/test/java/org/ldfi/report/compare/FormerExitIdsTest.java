package org.ldfi.report.compare;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.lineage.ExitCauses;
import org.ldfi.model.Cause;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.report.store.FindingRecord;

class FormerExitIdsTest {
    private static final FaultSet FAULTS = FaultSet.EMPTY.with(new Fault(FaultKind.CRASH, "bank.0"));

    @Test
    void exitUnderACrashSucceedsTheFindingOfAnEarlierRelease() {
        Cause exit = EvidenceChecker.judgeTargetFailure("exited").cause();
        Cause stored = new Cause(exit.kind(), "", null, exit.subject(), exit.mechanism(), "", null, List.of());

        assertThat(new FormerIds(null)
                        .isRenamedRerun(createFinding(stored, 1), createFinding(ExitCauses.addFaults(exit, FAULTS), 2)))
                .isTrue();
    }

    private static FindingRecord createFinding(Cause cause, long seed) {
        return new FindingRecord(
                cause.computeId(), cause.kind(), "exited", cause, FAULTS, seed, Request.EMPTY, 0, 1, 1, 1.0, "0", "");
    }
}
