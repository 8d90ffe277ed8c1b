package org.ldfi.targets.services.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Results;
import org.ldfi.targets.services.checker.RepeatPolicy.Plan;
import org.ldfi.targets.services.checker.RunClassifier.Sample;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.FailureKind;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.run.OutcomeCheck;
import org.ldfi.targets.services.run.StepClient;

/**
 * Scripts of runs for the {@link RunClassifier} and the {@link RepeatPolicy} together. A script is a sequence of rounds, each with one
 * letter for each phase and an optional repeat count: {@code pF3} is three rounds whose first request passes and whose second fails.
 * A capital letter is a failure, and a small one a pass.
 *
 * <ul>
 *   <li>{@code p}, {@code F}: nothing else happened
 *   <li>{@code s}, {@code S}: the proxy stalled; {@code C}: it stalled, and the connection was closed
 *   <li>{@code t}, {@code T}: a call without a fault timed out
 *   <li>{@code u}, {@code U}: a used process showed a new behaviour
 *   <li>{@code v}, {@code V}: the fault did not fire
 *   <li>{@code E}: a process exited, and the proxy stalled
 *   <li>{@code H}: the request hung, and the proxy stalled
 * </ul>
 */
class RepeatPolicyTest {
    private static final FaultSet FAULTS = FaultSet.parse(List.of("error:store.get@1"));
    private static final Plan PLAN = new Plan(2, 2, false, false);
    private static final int TRIAL_COUNT = 2000;

    private long nowNanos;

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            runs that agree decide                                   | p2             | 0 | pass
            failures that agree decide                               | F2             | 0 | failure
            a hang needs no repeat, even with a stall                | H              | 0 | failure
            a hang after a pass needs repeats                        | p H5           | 0 | failure
            a failure in every later request is no flakiness         | pF5            | 0 | failure
            a failure in every first request is no flakiness         | Fp5            | 0 | failure
            one stray pass does not undo failures                    | F p F4         | 0 | failure
            a failure that counts is never outvoted                  | F p2           | 0 | flaky
            a second void failure starts the refutation again        | S p43 S p44    | 0 | pass
            both phases vary                                         | Fp pF pp       | 0 | flaky
            a void failure of slow runs needs all passes             | T p44          | 5 | pass
            so does a failure on used processes                      | U p44          | 60 | pass
            a void failure of quick runs needs all passes            | S p44          | 0 | pass
            a failure on used processes comes again on new ones      | U F2           | 0 | failure
            a pass on used processes does not count                  | u2 p2          | 0 | pass
            a stall voids no pass while no run has failed            | s2             | 0 | pass
            passes with a stall do not outvote a void failure        | S s4 F s4 F    | 0 | failure
            delayed passes are void beside failures                  | F t F          | 0 | failure
            equal failures with a stall count from the fifth on      | S6             | 0 | failure
            a closed connection in a stall never counts              | C44            | 0 | flaky
            a stall excuses no exit                                  | E p2           | 0 | flaky
            a stray timeout is repeated                              | t p2           | 0 | pass
            a timeout that comes every time is the system's own      | t3             | 0 | pass
            a failure with such a timeout needs a longer streak      | T6             | 0 | failure
            a pass whose fault did not fire is void                  | v p v p        | 0 | pass
            a fault that fires only in the first request suffices    | Fv2            | 0 | failure
            a failure before any fault has fired is void             | V2 F2          | 0 | failure
            a fault that never fires gives no pass                   | v44            | 0 | flaky
            slow void runs end sooner                                | v12            | 5 | flaky
            void failures that keep coming give no pass              | Upp75          | 0 | flaky
            slow ones end sooner                                     | p T p9 T p9 T  | 9 | flaky
            """)
    void theLastRoundOfAScriptDecides(String rule, String script, int runSeconds, String expectedOutcome) {
        assertThat(runScript(script, runSeconds, PLAN, createPolicy(0))).isEqualTo(expectedOutcome);
    }

    @ParameterizedTest
    @CsvSource({"p16, pass", "p F p9 F, failure", "p F p44, flaky"})
    void passesDoNotContradictFailuresOfARoutedCrash(String script, String expectedOutcome) {
        assertThat(runScript(script, 0, new Plan(16, 2, true, false), createPolicy(0)))
                .isEqualTo(expectedOutcome);
    }

    @ParameterizedTest
    @CsvSource({"1, p44, flaky", "2, F2, failure"})
    void failuresOfAnEarlierSearchStillCount(int earlierFailureCount, String script, String expectedOutcome) {
        assertThat(runScript(script, 0, PLAN, createPolicy(earlierFailureCount)))
                .isEqualTo(expectedOutcome);
    }

    @Test
    void aPassInWhichAnUnexpectedFaultFiredVoidsNoOtherPass() {
        RunClassifier classifier = new RunClassifier(Set.of());
        classifier.classifyRun(0, createRun('p'), true);
        assertThat(classifier.classifyRun(1, createRun('v'), true).isCounted()).isTrue();
        classifier.classifyRun(0, createRun('F'), true);
        assertThat(classifier.classifyRun(1, createRun('v'), true).isCounted()).isFalse();
    }

    /** The bounds are the stated rates of 5% and 1%, plus three standard deviations of the attempts. */
    @ParameterizedTest
    @CsvSource({"29, false, 0.075", "2, true, 0.017"})
    void aFailureInOneRunOfTenPassesNoMoreOftenThanStated(int passCount, boolean hasVoidFailure, double maxPassShare) {
        SplittableRandom random = new SplittableRandom(1);
        int passedCount = 0;
        for (int attempt = 0; attempt < TRIAL_COUNT; attempt++) {
            RepeatPolicy policy = new RepeatPolicy(() -> nowNanos, 0, hasVoidFailure);
            Decision decision = null;
            while (decision == null) {
                policy.addSample(new Sample(0, createRun(random.nextInt(10) == 0 ? 'F' : 'p'), null));
                decision = policy.decideAfterRound(new Plan(passCount, 2, false, false));
            }
            passedCount += decision.isPass() ? 1 : 0;
        }
        assertThat((double) passedCount / TRIAL_COUNT).isPositive().isLessThan(maxPassShare);
    }

    private RepeatPolicy createPolicy(int earlierFailureCount) {
        return new RepeatPolicy(() -> nowNanos, earlierFailureCount, false);
    }

    /** Returns the outcome, after checking that no earlier round had one. */
    private String runScript(String script, int runSeconds, Plan plan, RepeatPolicy policy) {
        RunClassifier classifier = new RunClassifier(Set.copyOf(FAULTS.faults()));
        Decision decision = null;
        for (String word : script.split(" ", -1)) {
            String letters = word.replaceAll("[0-9]", "");
            int roundCount = word.equals(letters) ? 1 : Integer.parseInt(word.substring(letters.length()));
            for (int round = 0; round < roundCount; round++) {
                assertThat(decision)
                        .as("the decision before round %d of %s", round + 1, word)
                        .isNull();
                for (int phase = 0; phase < letters.length(); phase++) {
                    char letter = letters.charAt(phase);
                    nowNanos += TimeUnit.SECONDS.toNanos(runSeconds);
                    policy.addSample(
                            classifier.classifyRun(phase, createRun(letter), Character.toLowerCase(letter) != 'u'));
                }
                decision = letters.equals("H") ? policy.decideAfterRun(plan) : null;
                decision = decision == null ? policy.decideAfterRound(plan) : decision;
            }
        }
        assertThat(decision).isNotNull();
        return decision.flakiness() != null ? "flaky" : decision.isPass() ? "pass" : "failure";
    }

    @Test
    void anExitTakesPrecedenceOverACheckThatRacedWithIt() {
        Observation check = createRun('F')
                .withFailure(new Failure(FailureKind.CHECK, Results.CHECK_FAILED, "connection refused", ""));
        Observation exit =
                createRun('F').withFailure(new Failure(FailureKind.EXIT, Results.PROCESS_EXITED, "exited", ""));

        Sample chosen = RepeatPolicy.chooseSample(List.of(new Sample(0, check, null), new Sample(1, exit, null)))
                .sample();

        assertThat(chosen).isEqualTo(new Sample(0, exit, null));
    }

    private static Observation createRun(char letter) {
        Failure failure = switch (letter) {
            case 'C' ->
                new Failure(FailureKind.CLOSED_CONNECTION, OutcomeCheck.NO_RESPONSE, StepClient.CONNECTION_CLOSED, "");
            case 'E' -> new Failure(FailureKind.EXIT, Results.PROCESS_EXITED, "exited", "");
            case 'H' -> new Failure(FailureKind.TIMEOUT, OutcomeCheck.NO_RESPONSE, "no response within 30000 ms", "");
            default ->
                Character.isUpperCase(letter)
                        ? new Failure(FailureKind.WRONG_RESPONSE, Results.FAIL, "status 500", "")
                        : null;
        };
        long durationNanos = TimeUnit.SECONDS.toNanos(letter == 'H' ? 30 : 0);
        return new Observation(
                new Call(
                        "",
                        "request",
                        "front.0",
                        null,
                        "200",
                        "200",
                        0,
                        durationNanos,
                        durationNanos,
                        "",
                        "",
                        0,
                        List.of()),
                List.of(),
                failure,
                FAULTS,
                "vV".indexOf(letter) >= 0 ? FaultSet.EMPTY : FAULTS,
                "tT".indexOf(letter) >= 0 ? "other.get@1" : null,
                "sSCHE".indexOf(letter) >= 0,
                List.of(),
                1);
    }
}
