package org.ldfi.targets.services.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Fault;
import org.ldfi.targets.services.history.Observation;

/**
 * Classifies the runs of one experiment: a run is a pass, a failure or void. A <em>void</em> run says nothing about the
 * fault set, because something else may have decided its outcome. {@link RepeatPolicy} decides from the classified runs.
 */
public final class RunClassifier {
    /**
     * On an overloaded machine every run is delayed, and some systems always have a timeout. So an outcome counts once this
     * many consecutive delayed runs have had it: the delays fall at other times in each.
     */
    public static final int DELAYED_RUN_COUNT = RepeatPolicy.MAJORITY_RUN_COUNT;

    /** As {@link #DELAYED_RUN_COUNT}, for passes while no run has failed: a delay rarely hides a failure twice. */
    private static final int DELAYED_PASS_COUNT = 2;

    private final Set<Fault> expectedFaults;
    private final SortedSet<Fault> unfiredFaults;
    private final Map<Integer, DelayStreak> streaksByPhase = new HashMap<>();
    private final List<Observation> countedRuns = new ArrayList<>();
    private boolean hasSeenFailure;

    /** Why a run is void. */
    public enum DiscardReason {
        STALL("ldfi's own client or proxy stalled"),
        TIMEOUT("a call without a fault timed out"),
        USED_PROCESS("its processes had served other runs with faults"),
        RESUMED_PROCESS("a crashed process had resumed, where a real one restarts"),
        UNFIRED_FAULT("a fault of the set did not fire");

        public final String description;

        DiscardReason(String description) {
            this.description = description;
        }

        public boolean isDelay() {
            return this == STALL || this == TIMEOUT;
        }
    }

    /**
     * A classified run.
     *
     * @param phase the state that the run started from; 0 is the first request after a start
     * @param discardReason null if the run counts as a pass or a failure
     */
    public record Sample(
            int phase, Observation run, @Nullable DiscardReason discardReason) {
        public boolean hasFailed() {
            return run.failure() != null;
        }

        public boolean isCounted() {
            return discardReason == null;
        }
    }

    /** Consecutive delayed runs with one {@code outcome}: the reason of a failure, or an empty string. */
    private record DelayStreak(String outcome, int runCount) {}

    /** {@code expectedFaults} are those that the experiment without them has reached. */
    public RunClassifier(Set<Fault> expectedFaults) {
        this.expectedFaults = expectedFaults;
        this.unfiredFaults = new TreeSet<>(expectedFaults);
    }

    /** {@code isVerified} says whether earlier runs with faults are ruled out as the cause of the outcome. */
    public Sample classifyRun(int phase, Observation run, boolean isVerified) {
        hasSeenFailure |= run.failure() != null;
        DiscardReason cause = findDelay(phase, run);
        if (cause == null && !isVerified) {
            cause = DiscardReason.USED_PROCESS;
        }
        if (cause == null) {
            unfiredFaults.removeAll(run.firedFaults().faults());
            cause = !unfiredFaults.isEmpty() || isWeakerPass(run) ? DiscardReason.UNFIRED_FAULT : null;
        }
        if (cause == null) {
            countedRuns.add(run);
        }
        return new Sample(phase, run, cause);
    }

    /** Returns an expected fault that has fired in no run, or null. */
    public @Nullable Fault findUnfiredFault() {
        return unfiredFaults.isEmpty() ? null : unfiredFaults.first();
    }

    /** Once a run has failed, passes with a stall are void too. They would otherwise outvote a failure that comes only sometimes. */
    private @Nullable DiscardReason findDelay(int phase, Observation run) {
        boolean isStalled = run.mayBeDecidedByStall() && hasSeenFailure && !run.hasHung();
        if (!isStalled && run.slowPath() == null) {
            streaksByPhase.remove(phase);
            return null;
        }
        String outcome = run.failure() == null ? "" : run.failure().reason();
        DelayStreak previous = streaksByPhase.get(phase);
        int runCount = previous != null && previous.outcome().equals(outcome) ? previous.runCount() + 1 : 1;
        streaksByPhase.put(phase, new DelayStreak(outcome, runCount));
        // A stall that comes in every run can also close a connection or cause a timeout in every run.
        boolean mayBeStallsEffect = isStalled && run.failure() != null && run.hasDelaySymptom();
        if (runCount >= (hasSeenFailure ? DELAYED_RUN_COUNT : DELAYED_PASS_COUNT) && !mayBeStallsEffect) {
            return null;
        }
        return isStalled ? DiscardReason.STALL : DiscardReason.TIMEOUT;
    }

    /**
     * Returns whether {@code run} passed with fewer faults than a counted run had. A fault that fired without being expected, as
     * one on a stray retry does, matters only if that run failed.
     */
    private boolean isWeakerPass(Observation run) {
        return run.failure() == null
                && countedRuns.stream()
                        .filter(other -> other.firedFaults()
                                .faults()
                                .containsAll(run.firedFaults().faults()))
                        .anyMatch(other -> other.firedFaults().faults().stream()
                                .anyMatch(fault -> !run.firedFaults().contains(fault)
                                        && (other.failure() != null || expectedFaults.contains(fault))));
    }
}
