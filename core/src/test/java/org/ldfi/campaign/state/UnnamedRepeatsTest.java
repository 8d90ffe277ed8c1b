package org.ldfi.campaign.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.ldfi.campaign.Meshes;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.proto.JudgementMessage;
import org.ldfi.solver.proto.OutcomeCode;

class UnnamedRepeatsTest {
    private static final Judgement EXIT = EvidenceChecker.judgeTargetFailure("exit code 1");
    private static final Judgement PASS = SolverCodec.decodeJudgement(JudgementMessage.newBuilder()
            .setOutcome(OutcomeCode.OUTCOME_PASS)
            .setEvidenceDigest(1)
            .build());

    @Test
    void aRepeatDoesNotConfirmALaterExit() {
        List<CountedExperiment> runs = List.of(createRun(0, EXIT), createRun(1, PASS), createRun(2, EXIT));

        UnnamedRepeats repeats = new UnnamedRepeats(runs, 0, Stream.of(EXIT, EXIT, PASS, EXIT), 0);

        assertThat(repeats.mayHaveRepeat(runs.get(0))).isTrue();
        assertThat(repeats.mayHaveRepeat(runs.get(2))).isFalse();
    }

    @Test
    void noRepeatedExitIsRuledOutInARandomHistory() {
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            List<CountedExperiment> runs = new ArrayList<>();
            List<Judgement> history = new ArrayList<>();
            Set<Integer> repeatedIndexes = new HashSet<>();
            for (int step = 0; step < 12; step++) {
                int index = runs.isEmpty() || random.nextInt(3) > 0 ? runs.size() : random.nextInt(runs.size());
                if (index == runs.size()) {
                    runs.add(createRun(index, random.nextBoolean() ? EXIT : PASS));
                } else if (runs.get(index).judgement().outcome() != Outcome.PASS) {
                    repeatedIndexes.add(index);
                }
                history.add(runs.get(index).judgement());
            }
            UnnamedRepeats repeats = new UnnamedRepeats(runs, 0, history.stream(), 0);
            List<Integer> unassignedIndexes = new ArrayList<>();

            for (int index : repeatedIndexes) {
                if (random.nextBoolean()) {
                    repeats.assignRepeat(List.of(runs.get(index)));
                } else {
                    unassignedIndexes.add(index);
                }
            }

            assertThat(unassignedIndexes).as("seed " + seed).allMatch(index -> repeats.mayHaveRepeat(runs.get(index)));
        }
    }

    private static CountedExperiment createRun(int index, Judgement judgement) {
        Experiment experiment =
                new Experiment(1, Meshes.EXAMPLE.requests().get(0), FaultSet.parse(List.of("crash:leaf." + index)));
        return new CountedExperiment(experiment, judgement, Purpose.CANDIDATE, 1);
    }
}
