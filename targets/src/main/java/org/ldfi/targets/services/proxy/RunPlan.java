package org.ldfi.targets.services.proxy;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;

/**
 * What the proxies do in one run.
 *
 * @param isExclusive whether the run has the system to itself. Only then does a crashed instance refuse connections.
 *     In a shared run it resets the requests that carry the run's trace id
 * @param causedCountsByText how many of the {@link ExemptMessages} with each text the request causes. That many are attempts
 * @param extraCountsByText how many more the faults cause, beyond those that they name
 */
public record RunPlan(
        FaultSet faults,
        boolean isExclusive,
        Map<String, Integer> causedCountsByText,
        Map<String, Integer> extraCountsByText) {
    private static final Pattern ATTEMPT_NUMBER = Pattern.compile("@([0-9]{1,9})$");

    public RunPlan(FaultSet faults, boolean isExclusive) {
        this(faults, isExclusive, Map.of());
    }

    RunPlan(FaultSet faults, boolean isExclusive, Map<String, Integer> causedCountsByText) {
        this(faults, isExclusive, causedCountsByText, Map.of());
    }

    /**
     * Returns how many exempt messages with {@code text}, after those of the request, are attempts named {@code extraName}. A fault on
     * such an attempt suffices, so a replay or another worker needs no earlier runs.
     */
    int countExtraAttempts(String text, String extraName) {
        int namedCount = faults.faults().stream()
                .map(Fault::getLocation)
                .filter(location -> location.startsWith(extraName))
                .flatMap(location -> ATTEMPT_NUMBER.matcher(location).results())
                .mapToInt(number -> Integer.parseInt(number.group(1)))
                .max()
                .orElse(0);
        return namedCount + extraCountsByText.getOrDefault(text, 0);
    }

    /** Returns whether {@code instance} is down from the start of the run. */
    boolean isCrashed(String instance) {
        return faults.contains(new Fault(FaultKind.CRASH, instance))
                || faults.contains(new Fault(FaultKind.OUTAGE, SpanNames.getServiceName(instance)));
    }

    /** Returns whether one of the faults crashes an instance of the service of {@code instance}. */
    boolean mayCrash(String instance) {
        return faults.faults().stream()
                .anyMatch(fault ->
                        fault.kind().isCrash() && fault.getRealService().equals(SpanNames.getServiceName(instance)));
    }

    boolean hasMidRunCrash() {
        return faults.faults().stream()
                .anyMatch(fault ->
                        fault.kind() == FaultKind.CRASH_DURING || fault.kind() == FaultKind.CRASH_MID_RESPONSE);
    }

    /** Returns the faults that apply to the attempt at {@code position}, including those that another one masks. */
    List<Fault> findFaults(Attempt.Position position) {
        return faults.faults().stream()
                .filter(fault -> fault.getLocation().equals(position.findLocation(fault.kind())))
                .toList();
    }
}
