package org.ldfi.solver.guarded.family;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.ldfi.differential.DifferentialCase;
import org.ldfi.lineage.graph.WorkMeter;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.TargetException;

/** A campaign uses the ranges for large families and the lanes for small ones. Here each decides all families, and their sets must be equal. */
class FamilyOracleTest {
    private static final int MAX_FAULTS = 3;
    private static final int GRAPH_SIZE = 1 << 20;
    private static final long CASE_COUNT = Long.getLong("ldfi.families.count", 24);

    /** The first write is at about 0, 20 or 40 s. The second delivery starts at 19 s, and the third at 38 s. */
    private static final String DELAYED_JOB_MESH = """
            version: 1
            entry: {call: job.run, attempts: 3, timeout_ms: 4000, backoff_ms: 15000}
            expect: {counters: {writes: {max: 1}}}
            services:
              store: {endpoints: {get: {}}}
              job:
                endpoints:
                  run:
                    steps:
                      - {call: store.get, attempts: 3, timeout_ms: 20000}
                      - {increment: writes, when: {counter: writes, below: 1}}
            """;

    /** Each run reaches the threshold of the budget, and most failing sets have faults below retries. */
    private static final String EXHAUSTED_BUDGET_MESH = """
            version: 1
            entry: {call: front.get}
            services:
              store: {replicas: 2, endpoints: {get: {}}}
              cart: {replicas: 2, endpoints: {get: {steps: [{call: store.get, timeout_ms: 20, attempts: 2}]}}}
              front:
                endpoints:
                  get:
                    steps:
                      - {increment: tokens}
                      - {increment: tokens}
                      - {call: cart.get, timeout_ms: 100, attempts: 2}
                      - {call: store.get, timeout_ms: 20, attempts: 3, when: {counter: tokens, below: 2}}
                      - {call: store.get, name: audit, timeout_ms: 20, attempts: 3}
            """;

    private record FailingSet(FaultSet faults, int classIndex) {}

    private int changedDivisionCount;

    @Test
    void oneAnalysisRulesOutTiesWhoseTimesInterleave() throws InterruptedException {
        Program program = Programs.compileLastVersion(MeshFile.parse(DELAYED_JOB_MESH, "test mesh"), MAX_FAULTS);
        Family pairs = Programs.createRoot(program, 0, 2);
        Analyzer analyzer = new Analyzer(program, new RunGraph(GRAPH_SIZE));
        // No run has shown a second write, so the true test of the maximum is a hypothesis.
        analyzer.seeksHypotheses = true;

        Analysis analysis = analyzer.analyzeFactors(pairs.factors(), pairs.classes(), pairs.windows(), true);

        assertThat(program.thresholds).anyMatch(Program.Threshold::isFinal);
        assertThat(analysis.otherSlots().size()).isPositive();
        assertThat(analysis.mayReachGoal()).isFalse();
    }

    @Test
    void rangesAndLanesListTheSameSetsOfMeshesWithTiedWrites() throws InterruptedException {
        compareSearches(seed -> DifferentialCase.generateWriteCase(seed).mesh());
    }

    @Test
    void rangesAndLanesListTheSameSetsBesideAReachedThreshold() throws InterruptedException {
        compareSearches(seed -> MeshFile.parse(EXHAUSTED_BUDGET_MESH, "test mesh"));

        assertThat(changedDivisionCount).isPositive();
    }

    private void compareSearches(LongFunction<Mesh> generator) throws InterruptedException {
        int largestSetCount = 0;
        for (long seed = 0; seed < CASE_COUNT; seed++) {
            Mesh mesh = generator.apply(seed);
            Program program = Programs.compileLastVersion(mesh, MAX_FAULTS);
            KnownSets.Builder known = new KnownSets.Builder(program);
            for (int size = 1; size <= MAX_FAULTS; size++) {
                Set<FailingSet> expected = listWithLanes(program, size, known.build(), new SplittableRandom(seed));

                assertThat(listWithRanges(mesh, program, size, known.build()))
                        .as("size %d of seed %d", size, seed)
                        .isEqualTo(expected);

                for (FailingSet set : expected) {
                    known.addProduct(
                            set.faults.faults().stream().map(List::of).toList(), ClassSets.ofClass(set.classIndex));
                }
                largestSetCount += size == MAX_FAULTS ? expected.size() : 0;
            }
        }
        assertThat(largestSetCount).isPositive();
    }

    /** Divides the families at random first, so that they have several regions. */
    private Set<FailingSet> listWithLanes(Program program, int size, KnownSets known, SplittableRandom random) {
        Set<FailingSet> sets = new HashSet<>();
        SetEnumerator enumerator = new SetEnumerator(program, GRAPH_SIZE);
        Deque<Family> stack = new ArrayDeque<>();
        IntStream.rangeClosed(0, size)
                .forEach(crashCount -> stack.push(Programs.createRoot(program, crashCount, size - crashCount)
                        .withConflicts(known.products)));
        while (!stack.isEmpty()) {
            Family family = stack.pop();
            int index = random.nextInt(family.factors().size());
            Family.Factor factor = family.factors().get(index);
            if (family.isEmpty()) {
                continue;
            } else if (!family.conflicts().isEmpty()) {
                stack.addAll(ConflictResolver.resolveConflicts(family));
            } else if (!factor.isFixed() && factor.faults().size > 1 && (factor.isPool() || random.nextInt(5) < 2)) {
                List<Family> parts = family.splitFactor(index, factor.faults().findHalf());
                List<Family> refined = ReachDivider.refineDivision(enumerator, family.factors(), parts);
                changedDivisionCount += refined.equals(parts) ? 0 : 1;
                stack.addAll(refined);
            } else {
                for (SetEnumerator.Product product : enumerator
                        .enumerateSets(family, false, Double.MAX_VALUE)
                        .products()) {
                    addProduct(
                            sets,
                            product.factors().stream()
                                    .map(faults -> Programs.listFaults(program, faults))
                                    .toList(),
                            product.classes());
                }
            }
        }
        return sets;
    }

    private static Set<FailingSet> listWithRanges(Mesh mesh, Program program, int size, KnownSets known) {
        Set<FailingSet> sets = new HashSet<>();
        FamilySearch search = new FamilySearch(program, new WorkMeter());
        search.selectFailureGoal(true, true);
        search.searchFamilies(search.listRoots(size), size, known, Long.MAX_VALUE, new FamilySearch.Listener() {
            @Override
            public void acceptProduct(List<List<Fault>> factors, BitSet classes, Cause cause) {
                addProduct(sets, factors, classes);
            }

            @Override
            public void deriveSet(FaultSet faults, BitSet classes) {
                classes.stream().forEach(classIndex -> sets.add(new FailingSet(faults, classIndex)));
            }
        });
        // The ranges leave some single sets undecided.
        Emulator emulator = new Emulator(mesh);
        sets.removeIf(set -> passes(emulator, new Experiment(1, mesh.requests().get(set.classIndex), set.faults)));
        return sets;
    }

    private static boolean passes(Emulator emulator, Experiment experiment) {
        try {
            return Boolean.TRUE.equals(emulator.run(experiment).passed());
        } catch (TargetException exception) {
            throw new AssertionError("the emulator cannot run " + experiment, exception);
        }
    }

    private static void addProduct(Set<FailingSet> sets, List<List<Fault>> factors, BitSet classes) {
        List<List<Fault>> combinations = List.of(List.of());
        for (List<Fault> factor : factors) {
            combinations = combinations.stream()
                    .flatMap(prefix -> factor.stream()
                            .map(fault -> Stream.concat(prefix.stream(), Stream.of(fault))
                                    .toList()))
                    .toList();
        }
        for (List<Fault> faults : combinations) {
            classes.stream().forEach(classIndex -> sets.add(new FailingSet(new FaultSet(faults), classIndex)));
        }
    }
}
