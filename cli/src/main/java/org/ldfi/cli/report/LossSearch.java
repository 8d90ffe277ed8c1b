package org.ldfi.cli.report;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.ldfi.mesh.Expectation;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.Result;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Request;
import org.ldfi.solver.SearchOptions;

/** Searches a mesh for the requests that a single fault fails or degrades, without running each fault on each request. */
final class LossSearch {
    /** Bounds a search that falls back to running every fault. One of a mesh with 180 services needs a few hundred. */
    private static final long MAX_EXPERIMENT_COUNT = 20_000;

    private LossSearch() {}

    /** Returns, for each fault of {@code kinds}, the mesh's requests that it fails, and those that it fails or degrades. No set is empty. */
    static List<Set<Request>> findAffectedRequests(Mesh mesh, List<Long> seeds, List<FaultKind> kinds) {
        SearchOptions options = new SearchOptions(
                1,
                1,
                seeds,
                mesh.requests(),
                new FaultFilter(kinds, List.of(), List.of()),
                SearchOptions.Mode.GUARDED,
                SearchOptions.Packing.AUTO,
                1,
                0,
                List.of(),
                List.of(),
                1);
        return Stream.of(Set.of(Result.OK, Result.DEGRADED), Set.of(Result.OK))
                .map(results -> Sets.intersection(results, mesh.expectation().results()))
                .filter(results -> !results.isEmpty())
                .distinct()
                .flatMap(results -> findFailingRequests(requireResults(mesh, results), options))
                .toList();
    }

    private static Stream<Set<Request>> findFailingRequests(Mesh mesh, SearchOptions options) {
        SetMultimap<Fault, Request> requestsByFault = HashMultimap.create();
        SequentialSearch.runSearch(options, MAX_EXPERIMENT_COUNT, new Emulator(mesh))
                .streamFailingSets()
                .filter(set -> set.faults().size() == 1)
                .forEach(set -> requestsByFault.putAll(
                        set.faults().faults().get(0),
                        set.requests().stream()
                                .mapToObj(options.requests()::get)
                                .toList()));
        return Multimaps.asMap(requestsByFault).values().stream();
    }

    /** Returns a mesh that accepts only {@code results}, and excuses no failure. */
    private static Mesh requireResults(Mesh mesh, Set<Result> results) {
        Expectation expectation = mesh.expectation();
        return new Mesh(
                mesh.networkLatencyMs(),
                mesh.entry(),
                new Expectation(
                        results,
                        expectation.counters(),
                        expectation.maxLatencyMs(),
                        expectation.maxAttempts(),
                        List.of()),
                mesh.requests(),
                mesh.services(),
                mesh.telemetry(),
                mesh.version(),
                mesh.zones(),
                mesh.serviceDelayMs(),
                mesh.flow());
    }
}
