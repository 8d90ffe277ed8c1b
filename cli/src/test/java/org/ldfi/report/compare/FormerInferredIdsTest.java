package org.ldfi.report.compare;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.model.Cause;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.report.store.FindingRecord;

class FormerInferredIdsTest {
    @ParameterizedTest
    @CsvSource({"no page, 1a2b, true", "no page, 3c4d, false", "no page; final check: charged twice, 1a2b, false"})
    void rerunSucceedsAnInferredFindingOfAnEarlierReleaseOnlyIfItIsTheSameRun(
            String reason, String digest, boolean isSameDefect) {
        Cause inferred = new Cause(Outcome.VIOLATION, "page", null, "a and b", "returned error", "", null, List.of());
        Cause traced = new Cause(Outcome.VIOLATION, "page", "a", "no attempt succeeded");

        assertThat(new FormerIds(null)
                        .isRenamedRerun(
                                createFinding(inferred, "no page", "1a2b"), createFinding(traced, reason, digest)))
                .isEqualTo(isSameDefect);
    }

    private static FindingRecord createFinding(Cause cause, String reason, String digest) {
        FaultSet faults = FaultSet.parse(List.of("crash:a.0", "crash:b.0"));
        return new FindingRecord(
                cause.computeId(),
                cause.kind(),
                reason,
                cause,
                faults,
                1,
                new Request(Map.of()),
                0,
                1,
                1,
                1,
                digest,
                "");
    }
}
