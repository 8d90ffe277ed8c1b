package org.ldfi.solver.guarded.family;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.solver.guarded.family.Programs.listFaults;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Fault;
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
        List<Program> programs = Programs.compileVersions(MeshFile.parse(MESH, "test mesh"), 2);
        Program first = programs.get(0);
        Program last = programs.get(programs.size() - 1);
        List<Fault> knownFaults = new ArrayList<>(listFaults(first, first.pathFaults.allFaults));
        knownFaults.addAll(listFaults(first, first.sharedFaults.allFaults));
        assertThat(last.pathFaults.allFaults.size).isGreaterThan(first.pathFaults.allFaults.size);

        for (long seed = 0; seed < 200; seed++) {
            Family family = generateFamily(first, new SplittableRandom(seed));

            Family decoded = FamilyListCodec.decodeFamilies(
                            FamilyListCodec.encodeFamilies(List.of(family), first),
                            last,
                            Programs.createRoot(last, 2, 2))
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

    private static Family generateFamily(Program program, SplittableRandom random) {
        Family family = Programs.createRoot(program, 2, 2);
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
}
