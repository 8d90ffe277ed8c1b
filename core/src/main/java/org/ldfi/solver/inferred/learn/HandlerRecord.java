package org.ldfi.solver.inferred.learn;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Invocation;
import org.ldfi.model.Stub;
import org.ldfi.solver.inferred.fit.Row;
import org.ldfi.solver.inferred.model.Access;
import org.ldfi.solver.inferred.model.Handler;
import org.ldfi.solver.inferred.model.Mismatch;
import org.ldfi.solver.inferred.model.Script;
import org.ldfi.solver.inferred.model.Simulation;
import org.ldfi.solver.inferred.model.Site;
import org.ldfi.solver.inferred.model.Step;
import org.ldfi.solver.inferred.model.Trace;
import org.ldfi.solver.inferred.model.Values;

/** What the learner has seen of one handler. */
final class HandlerRecord {
    final Handler handler;
    /** Probes run the handler at the first of its sites, unless they test another. */
    final List<Site> sites = new ArrayList<>();

    /** The isolated execution under each set of stubs. The first has none. */
    final Map<Map<String, Stub>, Row> rows = new LinkedHashMap<>();
    /** The results that the handler has returned, in the order in which they were seen. */
    final Set<String> values = new LinkedHashSet<>();
    /** For each call, the handlers that it has reached. */
    final Map<String, Set<HandlerRecord>> calleesByCall = new TreeMap<>();

    boolean needsFit;
    /** How often a test has contradicted the model. */
    int correctionCount;
    /** How many fits in a row have not explained all {@link #rows}. */
    int misfitCount;

    private Map<String, Stub> callStubs = Map.of();

    HandlerRecord(Handler handler) {
        this.handler = handler;
    }

    Site getSite() {
        return sites.get(0);
    }

    /** Gives each call a stub with its callee's normal result, and returns whether all of those are known. */
    boolean updateCallStubs() {
        Map<String, Stub> stubs = new HashMap<>();
        for (Map.Entry<String, Set<HandlerRecord>> entry : calleesByCall.entrySet()) {
            if (entry.getValue().stream().anyMatch(callee -> callee.handler.findNormalValue() == null)) {
                return false;
            }
            String value = entry.getValue().iterator().next().handler.findNormalValue();
            stubs.put(entry.getKey(), Values.createStub(Objects.requireNonNull(value)));
        }
        callStubs = stubs.equals(callStubs) ? callStubs : stubs;
        return true;
    }

    @Nullable
    Stub findCallStub(String callName) {
        return callStubs.get(callName);
    }

    /** Returns a stub for each way in which an attempt of {@code callName} is known to end, except the normal one. */
    List<Stub> listDeviations(String callName) {
        Set<Stub> choices = new LinkedHashSet<>(List.of(Stub.REFUSAL, Stub.DROP));
        Objects.requireNonNull(calleesByCall.get(callName))
                .forEach(callee -> callee.values.forEach(value -> choices.add(Values.createStub(value))));
        choices.remove(findCallStub(callName));
        return List.copyOf(choices);
    }

    /** Returns stubs under which up to a few calls deviate, each in some of its attempts, and some counter tests are true. */
    Map<String, Stub> drawStubs(SplittableRandom random) {
        double share = Math.min(0.7, random.nextDouble(0, 6) / calleesByCall.size()) * random.nextDouble(0.3, 1);
        Map<String, Stub> stubs = new HashMap<>();
        boolean hasDeviated = false;
        for (Step step : handler.getModel().getSteps()) {
            hasDeviated = !step.name().endsWith("@1")
                    ? hasDeviated && random.nextDouble() < 0.7
                    : random.nextDouble() < share;
            if (hasDeviated) {
                List<Stub> choices = listDeviations(step.callName());
                stubs.put(step.name(), choices.get(random.nextInt(choices.size())));
            }
        }
        for (Access access : handler.getModel().getAccesses()) {
            if (access.isTest() && random.nextDouble() < share / 2) {
                stubs.put(access.name(), Values.TRUE_TEST);
            }
        }
        return stubs;
    }

    /** Returns the isolated execution in which the attempts that {@code stubs} does not name have their normal results. */
    Script createScript(Map<String, Stub> stubs) {
        return createScript(getSite(), stubs);
    }

    Script createScript(Site site, Map<String, Stub> stubs) {
        return new Script(
                site,
                new Invocation(
                        site.getRequest(), site.getCallee(), stubs, callStubs, FaultSet.EMPTY, Invocation.Mode.TRACED),
                true);
    }

    /** Returns a little more than the number of spans of an isolated execution with {@code stubCount} deviations. */
    int estimateSpanCount(int stubCount) {
        return 1 + calleesByCall.size() + stubCount;
    }

    boolean explainsRows() {
        return rows.values().stream()
                .allMatch(row -> Mismatch.findFirst(
                                Simulation.predictScript(
                                        createScript(row.invocation().stubs())),
                                row.trace())
                        == null);
    }

    /** Returns the execution without a deviation. */
    Trace getNormalTrace() {
        return rows.values().iterator().next().trace();
    }

    /** Returns the rows in which no stub has a delay. */
    List<Row> listUndelayedRows() {
        return rows.values().stream()
                .filter(row -> row.invocation().stubs().values().stream().allMatch(stub -> stub.delayMs() <= 0))
                .toList();
    }

    /** Returns a seed that is equal for handlers that differ only in their inputs, so that they get equal probes. */
    long computeSeed() {
        return calleesByCall.keySet().hashCode();
    }
}
