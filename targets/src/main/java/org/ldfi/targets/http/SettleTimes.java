package org.ldfi.targets.http;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.targets.http.proxy.LateCall;

/**
 * How long runs wait for their work. Late work lengthens these waits for the runs that have faults in the same services, and
 * invalidates the answers so far. Thread-safe.
 */
final class SettleTimes {
    /** Covers the variation of a timer on a busy machine. */
    private static final Duration MARGIN = Duration.ofMillis(300);

    /** A caller that keeps retrying is always late by a little more, so a time that proved too short grows faster. */
    private static final int GROWTH_FACTOR = 3;

    private final ServicesFile.Timing timing;
    private final Invalidations invalidations;
    private final FailureLog failures;
    private final Map<Set<String>, Waits> waitsByFaultedServices = new HashMap<>();
    private final Set<String> ignoredRunIds = new HashSet<>();

    /**
     * The waits of one run.
     *
     * @param settleTime how long no call must be open before the faults end
     * @param recheckTime how long the check command is repeated after the faults have ended
     */
    record Waits(Duration settleTime, Duration recheckTime) {
        Waits merge(Waits other) {
            return new Waits(
                    Collections.max(List.of(settleTime, other.settleTime)),
                    Collections.max(List.of(recheckTime, other.recheckTime)));
        }
    }

    SettleTimes(ServicesFile.Timing timing, Invalidations invalidations, FailureLog failures) {
        this.timing = timing;
        this.invalidations = invalidations;
        this.failures = failures;
    }

    synchronized Waits getWaits(FaultSet faults) {
        return getWaits(collectServices(faults));
    }

    private Waits getWaits(Set<String> services) {
        return waitsByFaultedServices.entrySet().stream()
                .filter(entry -> services.containsAll(entry.getKey()))
                .map(Map.Entry::getValue)
                .reduce(new Waits(timing.settleTime(), Duration.ZERO), Waits::merge);
    }

    /** Disregards the late calls of a run that no pass relies on. */
    synchronized void ignoreRun(String runId) {
        ignoredRunIds.add(runId);
    }

    /** Returns whether {@code call} lengthens any wait. */
    synchronized boolean addLateCall(LateCall call) {
        if (!call.wasRunIdle()
                || ignoredRunIds.contains(call.runId())
                || call.delay().compareTo(timing.lateWindow()) > 0) {
            return false;
        }
        Duration time = extendTime(getWaits(call.faults()).settleTime(), call.delay());
        String event = call.callName() + " came " + call.delay().toMillis() + " ms after the run of [" + call.faults()
                + "] had gone idle, so such runs";
        // The run's later calls follow from this one's rejection.
        return extendSettleTime(collectServices(call.faults()), time, event) && ignoredRunIds.add(call.runId());
    }

    /** Nothing tells the run or the delay of a late call without a trace context, so runs wait for the whole window. */
    synchronized void addUntracedCall(String callName) {
        String service = callName.substring(0, callName.indexOf('.'));
        extendSettleTime(
                Set.of(service),
                timing.lateWindow(),
                "the call " + callName + " arrived between runs and without a trace context, so runs with a fault in "
                        + service);
    }

    /** Records that the check command passed after a run of {@code faults}, and failed {@code delay} later. */
    synchronized void addLateCheckFailure(FaultSet faults, Duration delay) {
        Duration time = extendTime(getWaits(faults).recheckTime(), delay);
        if (time.compareTo(getWaits(faults).recheckTime()) <= 0) {
            return;
        }
        waitsByFaultedServices.merge(collectServices(faults), new Waits(Duration.ZERO, time), Waits::merge);
        invalidations.invalidateAnswers("expect.command failed " + delay.toMillis() + " ms after the run of [" + faults
                + "], so such runs now repeat it for " + time.toMillis() + " ms");
    }

    /** Returns the time that replaces {@code current} after an event with {@code delay}; {@code current} if that covers it. */
    private Duration extendTime(Duration current, Duration delay) {
        if (delay.plus(MARGIN.dividedBy(2)).compareTo(current) < 0) {
            return current;
        }
        long neededMs = delay.plus(delay.dividedBy(10)).toMillis();
        long grownMs = current.toMillis() * (current.equals(timing.settleTime()) ? 1 : GROWTH_FACTOR);
        return MARGIN.plusMillis(
                Math.min(Math.max(neededMs, grownMs), timing.lateWindow().toMillis()));
    }

    private boolean extendSettleTime(Set<String> services, Duration time, String subject) {
        if (time.compareTo(getWaits(services).settleTime()) <= 0) {
            return false;
        }
        waitsByFaultedServices.merge(services, new Waits(time, Duration.ZERO), Waits::merge);
        failures.explainByLateWork(faults -> collectServices(faults).containsAll(services));
        invalidations.invalidateAnswers(subject + " now wait " + time.toMillis() + " ms");
        return true;
    }

    private static Set<String> collectServices(FaultSet faults) {
        return faults.faults().stream().map(Fault::getRealService).collect(Collectors.toSet());
    }
}
