package org.ldfi.solver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.model.Promises;
import org.ldfi.model.Request;
import org.ldfi.solver.SearchOptions.Mode;
import org.ldfi.solver.TargetProfile.EvidenceKind;

class SearchPlannerTest {
    private static final Promises ALL_PROMISES = Promises.of(List.of(), List.of());

    @ParameterizedTest
    @EnumSource(Mode.class)
    void realServicesGetTheWholeRunSearchWhateverIsAskedOrDeclared(Mode mode) {
        SearchPlanner.Choice choice =
                createPlanner(mode).chooseSearch(createProfile(EvidenceKind.REAL_TIME, ALL_PROMISES));

        assertThat(choice.mode()).isEqualTo(Mode.WHOLE_RUN);
        assertThat(choice.notice()).isNull();
    }

    @Test
    void inferenceNeedsEveryPromise() {
        SearchPlanner planner = createPlanner(Mode.INFERRED);
        List<Promises> incomplete = List.of(
                new Promises(false, true, List.of(), List.of()),
                new Promises(true, false, List.of(), List.of()),
                new Promises(true, true, null, List.of()),
                new Promises(true, true, List.of(), null));

        assertThat(planner.chooseSearch(createProfile(EvidenceKind.PLAIN, ALL_PROMISES))
                        .mode())
                .isEqualTo(Mode.INFERRED);
        assertThat(incomplete)
                .map(promises -> planner.chooseSearch(createProfile(EvidenceKind.PLAIN, promises))
                        .mode())
                .containsOnly(Mode.WHOLE_RUN);
    }

    @Test
    void profileSurvivesItsEncoding() {
        TargetProfile profile = createProfile(EvidenceKind.PLAIN, new Promises(true, false, List.of(), null));

        assertThat(TargetProfile.fromMessage(profile.toMessage())).isEqualTo(profile);
    }

    @Test
    void brokenPromiseLeavesOnlyDeterminism() {
        assertThat(createPlanner(Mode.GUARDED).chooseSuccessor(new Handover.BrokenPromise("reason"), null))
                .hasValueSatisfying(choice -> assertThat(choice.mode() == Mode.WHOLE_RUN && !choice.trustsAttributes())
                        .isTrue());
    }

    private static SearchPlanner createPlanner(Mode mode) {
        return new SearchPlanner(
                new OptionsBuilder(List.of(Request.EMPTY), 3).setMode(mode).build());
    }

    private static TargetProfile createProfile(EvidenceKind kind, Promises promises) {
        return new TargetProfile(kind, true, promises, true, true, 300, 100);
    }
}
