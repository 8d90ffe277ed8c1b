package org.ldfi.differential;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.mesh.Condition;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.Step;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.Target;
import org.ldfi.oracle.ExhaustiveSearch;
import org.ldfi.solver.FailingSet;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;

/** The oracle's minimal failing sets for every seed and request of a campaign. */
public final class OracleAnswers {
    private static final int MAX_LISTED_SETS = 5;

    private record Scope(long seed, Request request) {}

    private final SearchOptions options;
    private final Map<Scope, List<FaultSet>> setsByScope = new HashMap<>();
    private long experimentCount;

    public OracleAnswers(Target target, SearchOptions options) {
        this(target, options, request -> request);
    }

    private OracleAnswers(Target target, SearchOptions options, UnaryOperator<Request> projection) {
        this.options = options;
        ExhaustiveSearch oracle = new ExhaustiveSearch(
                () -> target,
                EvidenceChecker::judgeRun,
                options.filter(),
                options.maxFaults(),
                options.maxCrashes(),
                1);
        for (long seed : options.seeds()) {
            Map<Request, ExhaustiveSearch.Answer> answers = new HashMap<>();
            for (Request request : options.requests()) {
                ExhaustiveSearch.Answer answer = answers.computeIfAbsent(
                        projection.apply(request),
                        unused -> oracle.findFailingSets(
                                seed,
                                request,
                                List.of(FaultSet.parse(options.filter().given()))));
                setsByScope.put(
                        new Scope(seed, request),
                        answer.failingSets().stream()
                                .map(options.filter()::removeGivenFaults)
                                .sorted(Comparator.comparing(FaultSet::toString))
                                .toList());
            }
            experimentCount += answers.values().stream()
                    .mapToLong(ExhaustiveSearch.Answer::experimentCount)
                    .sum();
        }
    }

    /** Searches once for all requests that agree on every attribute that the mesh file names. */
    public static OracleAnswers ofMesh(Mesh mesh, SearchOptions options) {
        List<Step> steps = new ArrayList<>(mesh.telemetry().getSteps());
        steps.add(mesh.entry());
        mesh.services().forEach(service -> service.endpoints().forEach(endpoint -> steps.addAll(endpoint.steps())));
        Set<String> keys = new HashSet<>();
        steps.forEach(outer -> outer.visitSteps(step -> {
            if (step.when() instanceof Condition.AttributeIn condition) {
                keys.add(condition.attribute());
            }
        }));
        return new OracleAnswers(new Emulator(mesh), options, request -> {
            Map<String, String> attributes = new HashMap<>(request.attributes());
            attributes.keySet().retainAll(keys);
            return new Request(attributes);
        });
    }

    public long getExperimentCount() {
        return experimentCount;
    }

    public long getSetCount() {
        return setsByScope.values().stream().mapToLong(List::size).sum();
    }

    /** Throws an {@link AssertionError} unless the search's sets up to its complete size are the oracle's, in order. */
    public void assertEqualSets(Search search) {
        int size = search.getCompleteSize();
        for (long seed : options.seeds()) {
            for (int index = 0; index < options.requests().size(); index++) {
                Request request = options.requests().get(index);
                List<FaultSet> expected = setsByScope.get(new Scope(seed, request)).stream()
                        .filter(set -> set.size() <= size)
                        .toList();
                List<FaultSet> actual = search.streamFailingSets(seed, index)
                        .map(FailingSet::faults)
                        .filter(set -> set.size() <= size || size == options.maxFaults())
                        .toList();
                if (!actual.equals(expected)) {
                    throw new AssertionError(String.format(
                            "complete up to %d, but for seed %d and request %d %s the search has %d sets and the oracle %d;"
                                    + " missing: %s; extra: %s",
                            size,
                            seed,
                            index,
                            request.attributes(),
                            actual.size(),
                            expected.size(),
                            subtractSets(expected, actual),
                            subtractSets(actual, expected)));
                }
            }
        }
    }

    /** Throws an {@link AssertionError} if the search lists a set, of any size, that the oracle does not. */
    public void assertMinimalSets(Search search) {
        for (long seed : options.seeds()) {
            for (int index = 0; index < options.requests().size(); index++) {
                List<FaultSet> extraSets = subtractSets(
                        search.streamFailingSets(seed, index)
                                .map(FailingSet::faults)
                                .toList(),
                        setsByScope.get(new Scope(seed, options.requests().get(index))));
                if (!extraSets.isEmpty()) {
                    throw new AssertionError(
                            "not minimal for seed " + seed + " and request " + index + ": " + extraSets);
                }
            }
        }
    }

    private static List<FaultSet> subtractSets(List<FaultSet> sets, List<FaultSet> removed) {
        Set<FaultSet> removedSets = new HashSet<>(removed);
        return sets.stream()
                .filter(set -> !removedSets.contains(set))
                .sorted()
                .limit(MAX_LISTED_SETS)
                .toList();
    }
}
