package org.ldfi.simulation;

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

    private static String formatKey(String instance) {
        return "crash of " + instance;
    }
}
