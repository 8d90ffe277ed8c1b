package org.ldfi.targets.http;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.targets.http.proxy.LateCall;

/**
 * How long a run must be idle before it is judged. A call that arrives after its run was judged raises that time, for the
 * runs that have faults in the same services. Thread-safe.
 */
final class SettleTimes {
    private static final Duration MARGIN = Duration.ofMillis(300);
    /** A caller that keeps retrying is always late by a little more, so a time that proved too short grows faster. */
    private static final int GROWTH_FACTOR = 3;

    private final ServicesFile.Timing timing;
    private final Map<Set<String>, Duration> timesByFaultedServices = new HashMap<>();
    private final Set<String> ignoredRunIds = new HashSet<>();
    private final AtomicInteger version = new AtomicInteger();
    private @Nullable String change;

    SettleTimes(ServicesFile.Timing timing) {
        this.timing = timing;
    }

    /** Returns a number that grows whenever a settle time does. */
    int getVersion() {
        return version.get();
    }

    synchronized Duration getSettleTime(FaultSet faults) {
        Set<String> services = collectServices(faults);
        return timesByFaultedServices.entrySet().stream()
                .filter(entry -> services.containsAll(entry.getKey()))
                .map(Map.Entry::getValue)
                .max(Comparator.naturalOrder())
                .orElse(timing.settleTime());
    }

    /** Disregards the late calls of a run that has failed for good. */
    synchronized void ignoreRun(String runId) {
        ignoredRunIds.add(runId);
    }

    synchronized void addLateCalls(List<LateCall> calls) {
        for (LateCall call : calls) {

            Duration current = getSettleTime(call.faults());
            if (!call.wasRunIdle()
                    || ignoredRunIds.contains(call.runId())
                    || call.delay().plus(MARGIN.dividedBy(2)).compareTo(current) < 0
                    || call.delay().compareTo(timing.lateWindow()) > 0
                    || current.compareTo(timing.lateWindow().plus(MARGIN)) >= 0) {
                continue;
            }
            long neededMs = call.delay().plus(call.delay().dividedBy(10)).toMillis();
            long grownMs =
                    current.equals(timing.settleTime()) ? current.toMillis() : current.toMillis() * GROWTH_FACTOR;
            Duration time = MARGIN.plusMillis(
                    Math.min(Math.max(neededMs, grownMs), timing.lateWindow().toMillis()));
            timesByFaultedServices.put(collectServices(call.faults()), time);
            // Its later calls follow from this one's rejection.
            ignoredRunIds.add(call.runId());
            change = call.callName() + " came " + call.delay().toMillis() + " ms after the run of [" + call.faults()
                    + "] had gone idle, so such runs now wait " + time.toMillis() + " ms";
            version.incrementAndGet();
        }
    }

    /** Nothing tells the run or the delay of a late call without a trace context, so runs wait for the whole window. */
    synchronized void addUntracedCall(String callName) {
        String service = callName.substring(0, callName.indexOf('.'));
        if (!timing.lateWindow().equals(timesByFaultedServices.put(Set.of(service), timing.lateWindow()))) {
            change = "the call " + callName
                    + " arrived between runs and without a trace context, so runs with a fault in " + service
                    + " now wait " + timing.lateWindow().toMillis() + " ms";
            version.incrementAndGet();
        }
    }

    /** Returns why a settle time has grown since the last call, or null. */
    synchronized @Nullable String pollChange() {
        String result = change;
        change = null;
        return result;
    }

    private static Set<String> collectServices(FaultSet faults) {
        return faults.faults().stream().map(Fault::getRealService).collect(Collectors.toSet());
    }
}
