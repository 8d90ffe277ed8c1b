package org.ldfi.targets.services.checker;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.model.Fault;
import org.ldfi.targets.services.history.Baseline;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Observation;

/** Tells a spent retry budget from a defect that needs a lasting fault. Both fail one of several consecutive requests under that fault. */
public final class RetryBudgets {
    private RetryBudgets() {}

    /**
     * Returns whether {@code failedRun} reports an error, and lacks a call that has saved one of the {@code earlierRuns}: one that another replica
     * of a faulted service has answered, or one that {@code baseline} does not make.
     */
    public static boolean hasOmittedRetry(Observation failedRun, List<Observation> earlierRuns, Baseline baseline) {
        Set<String> faultedServices =
                failedRun.faults().faults().stream().map(Fault::getRealService).collect(Collectors.toSet());
        Set<String> usualNames = collectAnsweredNames(baseline.runs());
        Set<String> answeredNames = collectAnsweredNames(List.of(failedRun));
        return !failedRun.hasSuccessStatus()
                && streamAnsweredCalls(earlierRuns)
                        .filter(call -> !answeredNames.contains(call.callName()))
                        .anyMatch(call ->
                                faultedServices.contains(call.getService()) || !usualNames.contains(call.callName()));
    }

    private static Set<String> collectAnsweredNames(List<Observation> runs) {
        return streamAnsweredCalls(runs).map(Call::callName).collect(Collectors.toSet());
    }

    private static Stream<Call> streamAnsweredCalls(List<Observation> runs) {
        return runs.stream().flatMap(Observation::streamCalls).filter(Call::isAnswered);
    }
}
