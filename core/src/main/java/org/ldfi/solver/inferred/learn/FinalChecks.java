package org.ldfi.solver.inferred.learn;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Invocation;
import org.ldfi.model.Results;
import org.ldfi.model.Stub;
import org.ldfi.solver.inferred.fit.Row;
import org.ldfi.solver.inferred.model.Access;
import org.ldfi.solver.inferred.model.FinalCheck;
import org.ldfi.solver.inferred.model.Script;
import org.ldfi.solver.inferred.model.Site;
import org.ldfi.solver.inferred.model.Trace;
import org.ldfi.solver.inferred.model.Values;

/**
 * Learns the final check of each class of requests. It runs the client with forced results of the check's counter tests until every
 * path through the check has run, so the check can be any function of the counts.
 */
final class FinalChecks implements Stage {
    /** Enough for a check that tells four values of each of six counters apart. */
    private static final int MAX_PATH_COUNT = 4096;

    private final Knowledge knowledge;
    private final RequestClasses classes;
    private final Map<Site, List<CheckPath>> pathsByClient = new HashMap<>();

    /** One run of the check: its tests by name, and its result. */
    private record CheckPath(SortedMap<String, Trace.CounterAccess> tests, String result) {}

    FinalChecks(Knowledge knowledge, RequestClasses classes) {
        this.knowledge = knowledge;
        this.classes = classes;
    }

    @Override
    public void planQueries(Round round) {
        for (RequestClasses.RequestClass each : classes.getClasses()) {
            Site client = each.client();
            List<CheckPath> paths = pathsByClient.computeIfAbsent(client, key -> new ArrayList<>());
            if (paths.size() > MAX_PATH_COUNT) {
                throw new ModelException("its final check has more than " + MAX_PATH_COUNT + " paths");
            }
            FinalCheck check = buildCheck(paths, Map.of(), results -> addRun(round, client, results, paths));
            if (check != null && !check.equals(client.getHandler().getFinalCheck())) {
                client.getHandler().setFinalCheck(check);
                knowledge.invalidateDigests();
            }
        }
    }

    /**
     * Returns what remains of the check after the tests in {@code results}, which all of {@code paths} agree with. It returns null
     * if a branch has no path yet, and passes the results that lead there to {@code onUnexplored}.
     */
    private static @Nullable FinalCheck buildCheck(
            List<CheckPath> paths, Map<String, Boolean> results, Consumer<Map<String, Boolean>> onUnexplored) {
        if (paths.isEmpty()) {
            onUnexplored.accept(results);
            return null;
        }
        // Spans have no order. The test that the check makes next is among those that all of its paths have.
        Trace.CounterAccess test = paths.get(0).tests().values().stream()
                .filter(each -> !results.containsKey(each.name())
                        && paths.stream().allMatch(path -> path.tests().containsKey(each.name())))
                .findFirst()
                .orElse(null);
        if (test == null) {
            if (paths.size() > 1) {
                throw new ModelException("its final check depends on more than the results of its counter tests");
            }
            return new FinalCheck.Verdict(paths.get(0).result());
        }
        List<@Nullable FinalCheck> branches = new ArrayList<>();
        for (boolean isTrue : List.of(false, true)) {
            Map<String, Boolean> extended = new HashMap<>(results);
            extended.put(test.name(), isTrue);
            branches.add(buildCheck(
                    paths.stream()
                            .filter(path -> Objects.requireNonNull(path.tests().get(test.name()))
                                    .value()
                                    .equals(String.valueOf(isTrue)))
                            .toList(),
                    extended,
                    onUnexplored));
        }
        FinalCheck ifFalse = branches.get(0);
        FinalCheck ifTrue = branches.get(1);
        return ifFalse == null || ifTrue == null
                ? null
                : new FinalCheck.Branch(test.name(), test.operation(), ifFalse, ifTrue);
    }

    private void addRun(Round round, Site client, Map<String, Boolean> results, List<CheckPath> paths) {
        HandlerRecord record = knowledge.getRecord(client);
        Row passing = record.rows.values().stream()
                .filter(row -> row.trace().value().equals(Results.PASS))
                .findFirst()
                .orElseThrow(() -> new ModelException(record, "none of its isolated runs passes"));
        Map<String, Stub> stubs = new HashMap<>(passing.invocation().stubs());
        results.forEach((name, isTrue) -> {
            if (isTrue) {
                stubs.put(name, Values.TRUE_TEST);
            }
        });
        Script traced = record.createScript(stubs);
        Script script = traced.withInvocation(traced.invocation().withMode(Invocation.Mode.WHOLE_RUN));
        knowledge.addRecording(round, script, trace -> {
            knowledge.checkTrace(record, trace);
            knowledge.checkForcedTests(script, trace);
            SortedMap<String, Trace.CounterAccess> tests = new TreeMap<>();
            trace.accesses().stream()
                    .filter(access -> access.operation().kind() == Access.Kind.FINAL_TEST)
                    .forEach(access -> tests.put(access.name(), access));
            paths.add(new CheckPath(tests, trace.value()));
        });
    }
}
