package org.ldfi.solver.diagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.ldfi.model.Cause;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Outcome;
import org.ldfi.solver.diagram.UncoveredSetSearch.KeyedSets;

class UncoveredSetSearchTest {
    private static final Cause CAUSE = new Cause(Outcome.VIOLATION, "shop", "step", "error");
    private static final BitSet REQUESTS = BitSet.valueOf(new long[] {1});

    @Test
    void findsASmallestUncoveredSetAsAnEnumerationDoes() {
        for (int seed = 0; seed < 500; seed++) {
            Random random = new Random(seed);
            List<FaultSet> sets = generateSets(random);
            List<FaultSet> covering = generateSets(random);
            List<FaultSet> expected = sets.stream()
                    .filter(set -> covering.stream().noneMatch(known -> containsKeys(set, known)))
                    .sorted()
                    .toList();

            Optional<FaultSet> actual =
                    UncoveredSetSearch.findSmallestSet(buildDiagram(sets), buildDiagram(covering), set -> true);

            assertThat(actual.map(FaultSet::size))
                    .as("seed %d", seed)
                    .isEqualTo(expected.stream().findFirst().map(FaultSet::size));
            actual.ifPresent(set -> assertThat(expected).contains(set));
        }
    }

    @Test
    @Timeout(60)
    void comparesTrillionsOfSetsWithoutEnumeratingThem() {
        assertThat(UncoveredSetSearch.findSmallestSet(buildProduct(4, 0), buildProduct(4, 2000), set -> true))
                .isEmpty();
        assertThat(UncoveredSetSearch.findSmallestSet(buildProduct(3, 0), buildProduct(4, 0), set -> true))
                .map(FaultSet::size)
                .contains(3);
    }

    private static KeyedSets buildProduct(int serviceCount, int firstReplica) {
        DiagramBuilder builder = new DiagramBuilder();
        builder.addProduct(
                0,
                REQUESTS,
                IntStream.range(0, serviceCount)
                        .mapToObj(service -> IntStream.range(firstReplica, firstReplica + 1200)
                                .mapToObj(replica -> createCrash(service, replica))
                                .toList())
                        .toList(),
                CAUSE);
        return KeyedSets.of(builder.build(), Fault::getRealService);
    }

    private static Fault createCrash(int service, int replica) {
        return new Fault(FaultKind.CRASH, "s" + service + "." + replica);
    }

    private static List<FaultSet> generateSets(Random random) {
        return Stream.generate(() ->
                        new FaultSet(Stream.generate(() -> createCrash(random.nextInt(4), random.nextInt(3)))
                                .limit(1L + random.nextInt(4))
                                .toList()))
                .limit(random.nextInt(9))
                .toList();
    }

    private static boolean containsKeys(FaultSet set, FaultSet subset) {
        List<String> keys =
                new ArrayList<>(set.faults().stream().map(Fault::getRealService).toList());
        return subset.faults().stream().allMatch(fault -> keys.remove(fault.getRealService()));
    }

    private static KeyedSets buildDiagram(List<FaultSet> sets) {
        DiagramBuilder builder = new DiagramBuilder();
        sets.forEach(set -> builder.addSet(0, REQUESTS, set, CAUSE));
        return KeyedSets.of(builder.build(), Fault::getRealService);
    }
}
