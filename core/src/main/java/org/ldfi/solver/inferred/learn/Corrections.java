package org.ldfi.solver.inferred.learn;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.ldfi.model.Invocation;
import org.ldfi.model.Results;
import org.ldfi.model.Stub;
import org.ldfi.solver.inferred.model.Access;
import org.ldfi.solver.inferred.model.Execution;
import org.ldfi.solver.inferred.model.Script;
import org.ldfi.solver.inferred.model.Simulation;
import org.ldfi.solver.inferred.model.Step;
import org.ldfi.solver.inferred.model.Trace;
import org.ldfi.solver.inferred.model.Values;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Learns from executions that differ from their prediction. It repeats each in isolation, with some that are nearly the same, and
 * adds them to the rows of the handler.
 */
final class Corrections implements Stage {
    private static final Logger LOGGER = LoggerFactory.getLogger(Corrections.class);

    /** Further differences of one round mostly repeat the first ones, and each costs several rows. */
    private static final int MAX_COUNT_PER_HANDLER = 64;
    /** A model that can express its handler needs a few corrections. One that cannot would need them for ever. */
    private static final int MAX_CORRECTION_COUNT = 16;

    private final Knowledge knowledge;
    private final SiblingModels siblings;
    private final Map<HandlerRecord, Set<Map<String, Stub>>> pendingStubs = new LinkedHashMap<>();

    Corrections(Knowledge knowledge, SiblingModels siblings) {
        this.knowledge = knowledge;
        this.siblings = siblings;
    }

    /** Takes the report of a {@linkplain Query#createTest test} of {@code script}. */
    void acceptReport(Script script, Query.Report report) {
        List<Execution> matches = new ArrayList<>();
        Simulation.predictScript(script).visitExecutions(execution -> {
            if (execution.getPathPrefix().equals(report.pathPrefix())) {
                matches.add(execution);
            }
        });
        Execution predicted = matches.get(0);
        HandlerRecord record = knowledge.getRecord(predicted.getSite());
        LOGGER.debug(
                "{} at '{}' differs under [{}] and {}: predicted {}, observed {}",
                record.handler.getLabel(),
                report.pathPrefix(),
                script.invocation().faults(),
                script.invocation().stubs(),
                predicted,
                report.trace());
        knowledge.checkTrace(record, report.trace());
        Set<Map<String, Stub>> stubs = pendingStubs.computeIfAbsent(record, key -> new LinkedHashSet<>());
        if (stubs.size() < MAX_COUNT_PER_HANDLER) {
            stubs.add(script.forcesTests() ? script.invocation().stubs() : deriveStubs(predicted, report.trace()));
        }
    }

    /** Returns the stubs that answer each attempt and each counter test as in {@code trace}. */
    private static Map<String, Stub> deriveStubs(Execution predicted, Trace trace) {
        Map<String, Stub> stubs = new HashMap<>();
        for (Trace.Attempt attempt : trace.attempts()) {
            Step step = predicted.getSite().getModel().findStep(attempt.name());
            long delayMs = step == null
                    ? 0
                    : Math.min(
                            step.getMaxDelayMs(),
                            Math.max(0, attempt.endMs() - attempt.startMs() - 2 * step.latencyMs()));
            if (attempt.value().equals(Results.TIMEOUT)) {
                stubs.put(attempt.name(), Stub.DROP);
            } else if (attempt.isForwarded()) {
                stubs.put(attempt.name(), Values.createStub(attempt.value()).withDelay(delayMs));
            } else {
                stubs.put(attempt.name(), Stub.REFUSAL);
            }
        }
        for (Trace.CounterAccess access : trace.accesses()) {
            if (access.operation().kind() == Access.Kind.TEST && access.value().equals(Results.TRUE)) {
                stubs.put(access.name(), Values.TRUE_TEST);
            }
        }
        return stubs;
    }

    @Override
    public void planQueries(Round round) {
        Map<HandlerRecord, Set<Map<String, Stub>>> newStubs = new LinkedHashMap<>();
        pendingStubs.forEach((record, contradicted) -> {
            if (++record.correctionCount > MAX_CORRECTION_COUNT) {
                throw ModelException.ofUnexplainedRuns(record);
            }
            Set<Map<String, Stub>> neighbours = new LinkedHashSet<>(contradicted);
            contradicted.forEach(stubs -> addNeighbours(record, stubs, neighbours));
            // Siblings run the same rows, so that one which behaves differently gets a model of its own.
            for (HandlerRecord sibling : siblings.getGroup(record)) {
                neighbours.stream()
                        .filter(stubs -> !sibling.rows.containsKey(stubs))
                        .forEach(stubs -> newStubs.computeIfAbsent(sibling, key -> new LinkedHashSet<>())
                                .add(stubs));
            }
        });
        if (newStubs.isEmpty() && !pendingStubs.isEmpty()) {
            throw ModelException.ofUnexplainedRuns(
                    pendingStubs.keySet().iterator().next());
        }
        pendingStubs.clear();
        newStubs.forEach((record, stubSets) -> stubSets.stream()
                .map(record::createScript)
                .forEach(script -> knowledge.addRecording(round, script, trace -> knowledge.addRow(script, trace))));
    }

    /** With each deviation left out in turn, a new rule gets exactly the conditions that it needs. */
    private static void addNeighbours(
            HandlerRecord record, Map<String, Stub> stubs, Set<Map<String, Stub>> neighbours) {
        Map<String, Stub> deviations = new TreeMap<>();
        stubs.forEach((name, stub) -> {
            if (stub.equals(Values.TRUE_TEST)) {
                deviations.put(name, stub);
            } else if (!stub.withDelay(0).equals(record.findCallStub(Invocation.getCallName(name)))) {
                deviations.put(name, stub.withDelay(0));
            }
        });
        neighbours.add(deviations);
        for (String name : deviations.keySet()) {
            Map<String, Stub> fewer = new TreeMap<>(deviations);
            fewer.remove(name);
            neighbours.add(fewer);
        }
    }
}
