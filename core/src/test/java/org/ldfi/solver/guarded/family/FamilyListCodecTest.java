package org.ldfi.solver.guarded.family;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.differential.ParallelCampaign;
import org.ldfi.lineage.graph.Lineage;
import org.ldfi.lineage.graph.proto.LineageDelta;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Fault;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.guarded.family.Family.Factor;

class FamilyListCodecTest {
    /** Later versions add retries and fallbacks between the attempts of the first, so every id changes. */
    private static final String MESH = """
            version: 1
            entry: {call: front.get, attempts: 2, timeout_ms: 500}
            services:
              store: {replicas: 3, endpoints: {get: {}}}
              backup: {replicas: 2, endpoints: {get: {}}}
              cart: {replicas: 2, endpoints: {get: {steps: [{call: store.get, timeout_ms: 20, attempts: 2}]}}}
              stock: {endpoints: {get: {steps: [{call: store.get, timeout_ms: 20, fallback: {call: backup.get}}]}}}
              front: {endpoints: {get: {steps: [{call: cart.get, timeout_ms: 100, attempts: 2}, {call: stock.get}]}}}
            """;

    @Test
    void laterProgramReadsDisjointFactorsWithTheSameKnownFaults() throws InterruptedException {
        List<Program> programs = compileVersions();
        Program first = programs.get(0);
        Program last = programs.get(programs.size() - 1);
        List<Fault> knownFaults = new ArrayList<>(listFaults(first, first.pathFaults.allFaults));
        knownFaults.addAll(listFaults(first, first.sharedFaults.allFaults));
        assertThat(last.pathFaults.allFaults.size).isGreaterThan(first.pathFaults.allFaults.size);

        for (long seed = 0; seed < 200; seed++) {
            Family family = generateFamily(first, new SplittableRandom(seed));

            Family decoded = FamilyListCodec.decodeFamilies(
                            FamilyListCodec.encodeFamilies(List.of(family), first), last, createRoot(last))
                    .get(0);

            List<Fault> decodedFaults = new ArrayList<>();
            assertThat(decoded.factors()).hasSameSizeAs(family.factors());
            for (int index = 0; index < family.factors().size(); index++) {
                Factor expected = family.factors().get(index);
                List<Fault> faults =
                        listFaults(last, decoded.factors().get(index).faults());
                decodedFaults.addAll(faults);
                assertThat(decoded.factors().get(index).count()).isEqualTo(expected.count());
                assertThat(faults.stream().filter(knownFaults::contains))
                        .as("seed %d", seed)
                        .containsExactlyInAnyOrderElementsOf(listFaults(first, expected.faults()));
            }
            assertThat(decodedFaults).as("seed %d", seed).doesNotHaveDuplicates();
        }
    }

    private static List<Program> compileVersions() throws InterruptedException {
        Mesh mesh = MeshFile.parse(MESH, "test mesh");
        SearchOptions options = new OptionsBuilder(mesh.requests(), 2)
                .setPacking(SearchOptions.Packing.OFF)
                .build();
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);
        Emulator emulator = new Emulator(mesh);
        new ParallelCampaign(search, () -> emulator, 0).runToEnd(ParallelCampaign.Schedule.LOCK_STEP, 1, unused -> {});
        Lineage lineage = new Lineage(options.seeds(), options.requests(), List.of(), options.filter());
        return search.getDeltas(0, search.getLineageVersion()).stream()
                .map(delta -> {
                    lineage.mergeDelta(SolverCodec.parseMessage(LineageDelta.parser(), delta.substring(1)));
                    return new Program(lineage.listDomains().get(0).graph(), options.filter(), 2, options.requests());
                })
                .toList();
    }

    private static Family createRoot(Program program) {
        List<Factor> factors =
                List.of(new Factor(program.sharedFaults.allFaults, 2), new Factor(program.pathFaults.allFaults, 2));
        BitSet classes = program.getAllClasses();
        return new Family(factors, classes, Windows.createUnbounded(0), true, -1, false, List.of(), 1);
    }

    private static Family generateFamily(Program program, SplittableRandom random) {
        Family family = createRoot(program);
        for (int step = random.nextInt(8); step > 0; step--) {
            int index = random.nextInt(family.factors().size());
            Factor factor = family.factors().get(index);
            if (factor.faults().size > 1) {
                List<Family> parts = family.splitFactor(index, factor.faults().findHalf());
                family = parts.get(random.nextInt(parts.size()));
            }
        }
        return family;
    }

    private static List<Fault> listFaults(Program program, FaultTrie faults) {
        return faults.holdsSharedFaults()
                ? Arrays.stream(faults.names)
                        .mapToObj(program.sharedFaults::getFault)
                        .toList()
                : program.pathFaults.listFaults(faults);
    }
}
