package org.ldfi.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.ldfi.simulation.MidRunCrashes.CrashError;
import org.ldfi.simulation.Timeline.Event;
import org.ldfi.simulation.Timeline.Step;

/** The semaphore of a Resilience4j bulkhead, on the virtual clock. Waiting calls get their permits in order of arrival. */
@SuppressWarnings("serial")
final class SimulatedSemaphore extends Semaphore {
    private final Object bulkhead;
    private final String key;
    private final SimulationRun run;
    private final int permitCount;

    private enum Action {
        ENQUEUE,
        ACQUIRE,
        TIME_OUT,
        RELEASE
    }

    private record Change(Action action, Step caller) {}

    private record State(int freePermitCount, List<Step> queue) {}

    SimulatedSemaphore(Object bulkhead, String key, SimulationRun run) {
        super(0);
        this.bulkhead = bulkhead;
        this.key = key;
        this.run = run;
        this.permitCount = ((Semaphore) Fields.readField(bulkhead, "semaphore")).availablePermits();
    }

    /** Takes 1 ms beyond any wait, so that the test of the counter sees simultaneous calls. */
    @Override
    public boolean tryAcquire(long timeout, TimeUnit unit) {
        CallContext context = run.getCurrentContext();
        run.isStructured &= !Captures.hasEventConsumers(bulkhead);
        context.addToSharedCounter(key);
        Step caller = context.createMoment().step();
        recordChange(context, Action.ENQUEUE, caller);
        boolean isAdmitted = hasPermit(context, caller);
        try {
            for (long waitMs = 0; !isAdmitted && waitMs < unit.toMillis(timeout); waitMs++) {
                context.sleep(1);
                isAdmitted = hasPermit(context, caller);
            }
        } finally {
            recordChange(context, isAdmitted ? Action.ACQUIRE : Action.TIME_OUT, caller);
        }
        try {
            context.sleep(1);
        } catch (CrashError e) {
            // The caller has not entered the block that releases its permit.
            if (isAdmitted) {
                release();
            }
            throw e;
        }
        // With no more calls than permits, none has waited or been rejected.
        if (permitCount < Integer.MAX_VALUE && context.reportSharedCounter(key, permitCount + 1)) {
            run.isStructured = false;
        }
        return isAdmitted;
    }

    /** A handler that has crashed releases its permit at the crash time. */
    @Override
    public void release() {
        recordChange(run.getRunningContext(), Action.RELEASE, Step.ROOT);
    }

    @Override
    public int availablePermits() {
        run.isStructured = false;
        return readState(run.getCurrentContext()).freePermitCount();
    }

    @Override
    public void acquireUninterruptibly(int permits) {
        throw run.recordInvalidUse("a simulation does not support changeConfig on " + key);
    }

    @Override
    @SuppressWarnings("UngroupedOverloads")
    public void release(int permits) {
        acquireUninterruptibly(permits);
    }

    private boolean hasPermit(CallContext context, Step caller) {
        State state = readState(context);
        return state.queue().indexOf(caller) < state.freePermitCount();
    }

    private void recordChange(CallContext context, Action action, Step caller) {
        run.timeline.recordEvent(key + ": changes", context.createMoment(), new Change(action, caller));
    }

    private State readState(CallContext context) {
        int freePermitCount = permitCount;
        List<Step> queue = new ArrayList<>();
        for (Event event : run.timeline.readEvents(key + ": changes", context.createMoment())) {
            Change change = (Change) event.value();
            switch (change.action()) {
                case ENQUEUE -> queue.add(change.caller());
                case TIME_OUT -> queue.remove(change.caller());
                case ACQUIRE -> {
                    queue.remove(change.caller());
                    freePermitCount--;
                }
                case RELEASE -> freePermitCount++;
            }
        }
        return new State(freePermitCount, queue);
    }
}
