package org.ldfi.targets.services.scenario;

import java.time.Duration;
import java.util.function.Predicate;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.targets.services.run.RunMode;

/** One action of a {@link Scenario}. */
public sealed interface Step {
    /** Returns this step without the faults that {@code isRemoved} accepts. */
    default Step removeFaults(Predicate<Fault> isRemoved) {
        return this;
    }

    private static FaultSet filterFaults(FaultSet faults, Predicate<Fault> isRemoved) {
        return new FaultSet(faults.faults().stream().filter(isRemoved.negate()).toList());
    }

    /** Restarts all that may hold state; with {@code isWholeSystem}, also the instances that are declared stateless. */
    record Restart(boolean isWholeSystem) implements Step {}

    /** As {@link Restart}, and brings the system into the state of {@code phase}. */
    record RestartInPhase(int phase, boolean isWholeSystem) implements Step {}

    /** Sends the request under {@code faults}. */
    record Send(FaultSet faults, RunMode mode) implements Step {
        @Override
        public Step removeFaults(Predicate<Fault> isRemoved) {
            return new Send(filterFaults(faults, isRemoved), mode);
        }
    }

    /** Sends the request under {@code faults}. If that passes, requests without faults show whether it has left the system working. */
    record SendAndVerify(FaultSet faults) implements Step {
        @Override
        public Step removeFaults(Predicate<Fault> isRemoved) {
            FaultSet remaining = filterFaults(faults, isRemoved);
            return remaining.size() == 0 ? new Send(remaining, RunMode.RECOVERING) : new SendAndVerify(remaining);
        }
    }

    /** Sends the request without faults after a run or its window, once for each position of the balancers. */
    record SendLater(RunMode mode) implements Step {}

    /** Sends the campaign's other requests without faults, if a restart clears anything that runs may leave. */
    record SendOthers(RunMode mode) implements Step {}

    /** Fails unless requests without faults pass once any breaker has closed. */
    record AwaitRecovery() implements Step {}

    /** Leaves the system idle. */
    record Wait(Duration duration) implements Step {}

    /** Forgets the calls and commands that have arrived between runs. */
    record DiscardIdleMessages() implements Step {}

    /** Fails if a process has exited or, if it {@code includesIdleCalls}, a request has caused a late call without trace context. */
    record Inspect(boolean includesIdleCalls) implements Step {}

    /** Repeats the check of the latest run other than a recovering one, no sooner than {@code delay} after its request began. */
    record RepeatCheck(Duration delay) implements Step {}

    /** Performs {@code step} {@code count} times. */
    record Repeat(int count, Step step) implements Step {
        @Override
        public Step removeFaults(Predicate<Fault> isRemoved) {
            return new Repeat(count, step.removeFaults(isRemoved));
        }
    }

    /** Performs {@code step}, which must send a request, until the system has served {@code requestCount} requests since its restart. */
    record RepeatUntil(int requestCount, Step step) implements Step {
        @Override
        public Step removeFaults(Predicate<Fault> isRemoved) {
            return new RepeatUntil(requestCount, step.removeFaults(isRemoved));
        }
    }

    /** A failure ends {@code step}, but not the scenario. */
    record TolerateFailure(Step step) implements Step {
        @Override
        public Step removeFaults(Predicate<Fault> isRemoved) {
            return new TolerateFailure(step.removeFaults(isRemoved));
        }
    }
}
