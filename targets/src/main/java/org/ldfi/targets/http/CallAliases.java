package org.ldfi.targets.http;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;

/**
 * The attempts of this process that faults with other names stand for. Another worker, the campaign before an interruption, or that of a
 * replayed finding may have seen another value in a name, such as a host name, a port or a date. Thread-safe.
 */
final class CallAliases {
    /** An alias holds for one experiment, since other faults may cause a call of that very name. The resolved one may have the next. */
    private final Map<Experiment, CallAlias> aliasesByExperiment = new HashMap<>();

    /** Returns {@code experiment} with the local names of its attempts. */
    synchronized Experiment resolveExperiment(Experiment experiment) {
        CallAlias alias = aliasesByExperiment.get(experiment);
        return alias == null ? experiment : resolveExperiment(alias.resolveExperiment(experiment));
    }

    /** Returns {@code evidence} of the resolved {@code experiment} with the names that its faults use. */
    synchronized Evidence restoreNames(Experiment experiment, Evidence evidence) {
        CallAlias alias = aliasesByExperiment.get(experiment);
        return alias == null
                ? evidence
                : alias.restoreName(restoreNames(alias.resolveExperiment(experiment), evidence));
    }

    /**
     * Learns which call {@code fault} of the trial stands for, if none of {@code runs} makes a call of its name, and one of their calls
     * is that call under another name. This may also change the names of calls.
     */
    void learnAlias(Trial trial, Fault fault, List<Observation> runs) {
        String prefix = "";
        for (String attempt : CallAlias.listAttempts(fault)) {
            List<List<Call>> callsByRun = listCalls(runs, prefix);
            String name = CallAlias.removeNumber(attempt);
            if (callsByRun.stream()
                    .flatMap(List::stream)
                    .noneMatch(call -> call.callName().equals(name))) {
                Optional<String> localAttempt = findLocalAttempt(trial.bed(), attempt, callsByRun);
                if (localAttempt.isPresent()) {
                    addAlias(trial.experiment(), new CallAlias(prefix + attempt, prefix + localAttempt.get()));
                }
                return;
            }
            prefix += attempt + "/";
        }
    }

    /** Adds {@code alias}, unless it closes a cycle. */
    private synchronized void addAlias(Experiment experiment, CallAlias alias) {
        if (!resolveExperiment(alias.resolveExperiment(experiment)).equals(experiment)) {
            aliasesByExperiment.putIfAbsent(experiment, alias);
        }
    }

    private static Optional<String> findLocalAttempt(TestBed bed, String attempt, List<List<Call>> callsByRun) {
        String name = CallAlias.removeNumber(attempt);
        for (List<Call> calls : callsByRun) {
            if (bed.names.adoptBodyDigest(name, calls)) {
                return Optional.empty();
            }
            // Before racing calls are told apart, they are numbered in their order of arrival.
            List<Call> racingCalls = calls.stream()
                    .filter(call -> bed.names.isSeparatedFrom(call.callName(), name))
                    .toList();
            for (int index = 0; index < racingCalls.size(); index++) {
                if (attempt.equals(name + "@" + (index + 1))) {
                    bed.names.recordAmbiguousFault(name);
                    return Optional.of(racingCalls.get(index).getName());
                }
            }
        }
        Optional<String> localName = bed.names.findLocalName(name, callsByRun);
        localName.ifPresent(otherName -> bed.notices.add("the faults of " + name + " were injected into " + otherName
                + ", which differs only in values. A 'routes' entry gives that call one name"));
        return localName.map(otherName -> otherName + attempt.substring(name.length()));
    }

    /** Returns for each run the calls whose paths are {@code prefix} and their own name, in their order of arrival. */
    private static List<List<Call>> listCalls(List<Observation> runs, String prefix) {
        return runs.stream()
                .map(run -> run.streamCalls()
                        .filter(call -> call.path().equals(prefix + call.getName()))
                        .sorted(Comparator.comparingLong(Call::startNanos))
                        .toList())
                .toList();
    }
}
