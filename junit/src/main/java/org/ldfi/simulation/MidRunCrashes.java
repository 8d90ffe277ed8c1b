package org.ldfi.simulation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.simulation.Timeline.Moment;

/** The crashes that fire during one pass. An instance works up to its crash time, and is down strictly after it. */
final class MidRunCrashes {
    final boolean isPossible;

    private final FaultSet faults;
    private final Timeline timeline;
    /** The latest comes first. */
    private final Deque<HeldResource> heldResources = new ArrayDeque<>();

    private record HeldResource(CallContext holder, Object resource, Runnable release) {}

    /** Unwinds a handler whose instance is down. It is an error, so that the retries and fallbacks under test do not catch it. */
    static final class CrashError extends Error {
        private static final long serialVersionUID = 1L;

        CrashError() {
            super("the simulated instance has crashed", null, false, false);
        }
    }

    MidRunCrashes(FaultSet faults, Timeline timeline) {
        this.faults = faults;
        this.timeline = timeline;
        this.isPossible = faults.hasMidRunCrash();
    }

    /** Crashes the instance of {@code context} if the experiment has that fault, and returns whether it has. */
    boolean fireFault(FaultKind kind, String subject, CallContext context) {
        boolean hasFault = isPossible && faults.contains(new Fault(kind, subject));
        if (hasFault) {
            timeline.recordEvent(
                    formatKey(context.getInstance()), context.createMoment().delayToNextMs(), kind);
        }
        return hasFault;
    }

    /** Returns the crash time of {@code instance}, if it is before {@code timeMs}. {@code reader} is the running handler. */
    OptionalLong findCrashTimeMs(String instance, long timeMs, CallContext reader) {
        return isPossible
                ? timeline.readEvents(formatKey(instance), new Moment(timeMs, false, reader.createStep())).stream()
                        .mapToLong(event -> event.moment().timeMs() - 1)
                        .findFirst()
                : OptionalLong.empty();
    }

    /** Begins the invocation {@code holder}. */
    void saveThreadLocals(CallContext holder) {
        if (isPossible) {
            ThreadLocalSnapshot snapshot = new ThreadLocalSnapshot();
            addResource(holder, snapshot, () -> snapshot.restoreValues(holder.hasSkippedBlock));
        }
    }

    /** Makes a crash of {@code holder} run {@code release}, until {@link #removeResource}. */
    void addResource(CallContext holder, Object resource, Runnable release) {
        if (isPossible) {
            heldResources.push(new HeldResource(holder, resource, release));
        }
    }

    /** Cancels the latest {@link #addResource} of {@code resource}. */
    void removeResource(Object resource) {
        heldResources.stream()
                .filter(held -> held.resource().equals(resource))
                .findFirst()
                .ifPresent(heldResources::remove);
    }

    /** Ends the invocation {@code holder}. If it has crashed, that releases its resources. */
    void releaseResources(CallContext holder) {
        // Handlers run depth first, so those that it has called have ended.
        while (!heldResources.isEmpty() && heldResources.element().holder().equals(holder)) {
            HeldResource held = heldResources.pop();
            if (holder.hasCrashed()) {
                held.release().run();
            } else if (held.resource() instanceof ThreadLocalSnapshot snapshot) {
                keepChanges(holder, snapshot);
            }
        }
    }

    /** The crash of a caller must not undo what {@code callee} has written, as to a store that the test keeps for each thread. */
    private void keepChanges(CallContext callee, ThreadLocalSnapshot snapshot) {
        var variables = snapshot.listChangedVariables();
        for (HeldResource held : heldResources) {
            if (held.resource() instanceof ThreadLocalSnapshot outer
                    && !held.holder().getInstance().equals(callee.getInstance())) {
                outer.keepVariables(variables);
            }
        }
    }

    private static String formatKey(String instance) {
        return "crash of " + instance;
    }
}
