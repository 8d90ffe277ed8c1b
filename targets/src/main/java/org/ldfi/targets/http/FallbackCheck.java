package org.ldfi.targets.http;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.lineage.FailurePath;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Fault;
import org.ldfi.model.Results;
import org.ldfi.targets.http.Knowledge.CallSite;
import org.ldfi.targets.http.Observation.Failure;

/** Separates the defects of two fallbacks, which are both traced to the call whose fault they follow. */
final class FallbackCheck {
    /** The root's result. Any other than {@code fail} makes the reason a part of the cause. */
    private static final String FAILED_FALLBACK = "failed fallback";

    private FallbackCheck() {}

    /** If the response of {@code run} failed, adds the services of the calls that only faults cause, and that answered 5xx although no fault hit them or their calls. */
    static Observation refineFailure(Baseline baseline, Observation run, List<CallSite> refusedCalls) {
        Failure failure = run.failure();
        if (failure == null
                || !(Results.FAIL.equals(failure.result()) || FailoverCheck.NO_FAILOVER.equals(failure.result()))) {
            return run;
        }
        Set<String> excludedNames = Stream.concat(
                        baseline.runs().stream().flatMap(Observation::streamCalls),
                        run.streamCalls().filter(call -> !FailurePath.isFailure(call.result())))
                .map(call -> SpanNames.maskIds(call.callName()))
                .collect(Collectors.toSet());
        List<String> faultedPaths = Stream.concat(
                        run.faults().faults().stream().map(Fault::getLocation),
                        refusedCalls.stream().map(CallSite::parentPath))
                .toList();
        String names = run.streamCalls()
                .filter(call -> String.valueOf(call.handlerResult()).startsWith("5")
                        && faultedPaths.stream().noneMatch(path -> (path + "/").startsWith(call.path() + "/")))
                .filter(call -> !excludedNames.contains(SpanNames.maskIds(call.callName())))
                // The rest of a call's name may vary with the request.
                .map(Call::getService)
                .distinct()
                .sorted()
                .collect(Collectors.joining(", "));
        return names.isEmpty()
                ? run
                : run.withFailure(new Failure(
                        FAILED_FALLBACK, failure.reason() + Results.FALLBACK_SEPARATOR + names, failure.remedy()));
    }
}
