package org.ldfi.targets.services.scenario;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.ldfi.model.FaultSet;
import org.ldfi.targets.services.history.Baseline;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.run.ExperimentAttempt;

/** Compares the calls of the passing runs of each fault set. */
final class RepeatComparison {
    /** For each fault set, the names of the calls of its first passing run that the baseline lacks. */
    private final Map<FaultSet, Set<String>> newCallNamesByFaults = new HashMap<>();

    /** A call that only some runs of {@code faults} make may depend on the number of requests, and so also come without faults. */
    void compareRepeat(ExperimentAttempt attempt, Baseline baseline, FaultSet faults, Observation run) {
        Set<String> callNames = run.streamCalls().map(Call::callName).collect(Collectors.toSet());
        baseline.runs().stream()
                .flatMap(Observation::streamCalls)
                .map(Call::callName)
                .forEach(callNames::remove);
        if (!newCallNamesByFaults.computeIfAbsent(faults, key -> callNames).equals(callNames)) {
            attempt.cache().addUnconfirmedCall(attempt.experiment());
        }
    }
}
