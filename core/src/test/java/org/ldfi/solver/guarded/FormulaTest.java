package org.ldfi.solver.guarded;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.differential.SimulatedCampaign;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.mesh.generator.HostileMeshGenerator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.solver.FailingSet;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;
import org.sat4j.core.VecInt;
import org.sat4j.minisat.SolverFactory;
import org.sat4j.specs.ContradictionException;
import org.sat4j.specs.ISolver;
import org.sat4j.specs.TimeoutException;

class FormulaTest {
    private static final int MAX_FAULTS = 3;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 60);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void minimalSolutionsAreTheMinimalFailingSets(long seed) throws TimeoutException {
        Mesh mesh = HostileMeshGenerator.generateMesh(seed);
        SearchOptions options = new OptionsBuilder(mesh.requests(), MAX_FAULTS)
                .setMaxCrashes(seed % 4 == 0 ? 1 : MAX_FAULTS)
                .build();
        checkFormula(mesh, options, seed);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void crashLimitCoversMidRunCrashes(int maxCrashes) throws TimeoutException {
        Mesh mesh = MeshFile.parse("""
                version: 1
                entry: {call: front.get, attempts: 2}
                services:
                  front: {replicas: 2, endpoints: {get: {}}}
                """, "test mesh");
        List<FaultKind> kinds = List.of(FaultKind.CRASH, FaultKind.DROP_REQUEST, FaultKind.CRASH_DURING);
        SearchOptions options = new OptionsBuilder(mesh.requests(), MAX_FAULTS)
                .setFilter(new FaultFilter(kinds, List.of(), List.of()))
                .setMaxCrashes(maxCrashes)
                .build();
        checkFormula(mesh, options, 1);
    }

    private static void checkFormula(Mesh mesh, SearchOptions options, long seed) throws TimeoutException {
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);
        Emulator emulator = new Emulator(mesh);
        new SimulatedCampaign(search, () -> emulator, seed).runToEnd(unused -> {});
        int requestIndex = mesh.requests().size() - 1;

        LineageInspector inspector = SearchWorker.inspectLineage(
                        options, search.getDeltas(0, search.getLineageVersion()))
                .orElseThrow();

        // Past the work limit, the clauses come from the diagram.
        for (long workLimit : new long[] {Long.MAX_VALUE / 2, 1}) {
            assertThat(listMinimalSolutions(
                            inspector.buildFormula(1, requestIndex, MAX_FAULTS, search::getFailingSets, workLimit)))
                    .containsExactlyInAnyOrderElementsOf(search.streamFailingSets(1, requestIndex)
                            .map(FailingSet::faults)
                            .toList());
        }
    }

    /** Finds the solutions of each size in turn, and forbids the supersets of each one found. */
    private static List<FaultSet> listMinimalSolutions(Formula formula) throws TimeoutException {
        List<FaultSet> solutions = new ArrayList<>();
        List<int[]> clauses = new ArrayList<>(formula.clauses());
        int[] faultVariables = IntStream.rangeClosed(1, formula.faults().size()).toArray();
        // One size past the limit shows that the formula itself allows no larger solution.
        for (int size = 0; size <= MAX_FAULTS + 1; size++) {
            ISolver solver = SolverFactory.newLight();
            solver.newVar(formula.variableCount());
            try {
                solver.addAtMost(new VecInt(faultVariables.clone()), size);
                for (int[] clause : clauses) {
                    solver.addClause(new VecInt(clause.clone()));
                }
                while (solver.isSatisfiable()) {
                    int[] on = Arrays.stream(solver.model())
                            .filter(literal -> literal > 0 && literal <= faultVariables.length)
                            .toArray();
                    solutions.add(new FaultSet(Arrays.stream(on)
                            .mapToObj(variable -> formula.faults().get(variable - 1))
                            .toList()));
                    int[] notSuperset =
                            Arrays.stream(on).map(variable -> -variable).toArray();
                    clauses.add(notSuperset);
                    solver.addClause(new VecInt(notSuperset.clone()));
                }
            } catch (ContradictionException noMoreOfThisSize) {
                continue;
            }
        }
        return solutions;
    }
}
