package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.report.store.FindingRecord;

/** The documented known issues of finding ids, and of what a pin compares. */
@Timeout(240)
class FindingIdKnownIssuesTest {
    private Nights nights;

    @BeforeEach
    void createNights(@TempDir Path root) {
        nights = new Nights(root);
    }

    @ParameterizedTest
    @ValueSource(strings = {"pass", "context.call_instance('log', 'log.0', 20)"})
    @ExpectedFailure
    void spentRetryBudgetHasOneIdInBothSearches(String lastStep) {
        String program = DistinctDefectsTest.BUDGET_TARGET.replace("LAST_STEP", lastStep);

        assertThat(listFindingIds(program, "whole-run")).isEqualTo(listFindingIds(program, "inferred"));
    }

    @Test
    @ExpectedFailure
    void resultsThatDifferOnlyInNonzeroNumbersHaveTwoIds() {
        assertThat(listFindingIds(AcceptanceScopeTest.RESULT_TARGET.formatted("charged 1 of 2"), "whole-run"))
                .isNotEqualTo(
                        listFindingIds(AcceptanceScopeTest.RESULT_TARGET.formatted("charged 3 of 2"), "whole-run"));
    }

    private List<String> listFindingIds(String program, String search) {
        return nights.runProgram(program, "--max-faults=2", "--search", search).readResult().findings().stream()
                .map(FindingRecord::id)
                .toList();
    }
}
