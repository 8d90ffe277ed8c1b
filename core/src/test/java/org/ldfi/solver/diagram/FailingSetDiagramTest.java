package org.ldfi.solver.diagram;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.ldfi.model.Cause;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.model.Outcome;
import org.ldfi.solver.FailingSet;
import org.ldfi.solver.proto.DiagramMessage;

/** Compares diagrams with a map that holds every set for every request. */
class FailingSetDiagramTest {
    private static final int REQUEST_COUNT = 3;
    private static final BitSet FIRST_REQUEST = BitSet.valueOf(new long[] {1});

    private record Row(long seed, int requestIndex, FaultSet faults) {}

    /** Random overlapping products, in a builder and written out. */
    private static final class Sample {
        final DiagramBuilder builder = new DiagramBuilder();
        final Map<Row, String> findingIdsByRow = new HashMap<>();

        Sample(SplittableRandom random) {
            for (int count = random.nextInt(12); count > 0; count--) {
                List<List<Fault>> factors = Stream.generate(() -> random.ints(random.nextInt(6), 0, 12)
                                .mapToObj(FailingSetDiagramTest::createFault)
                                .toList())
                        .limit(random.nextInt(5))
                        .toList();
                long seed = random.nextInt(2);
                BitSet requests = BitSet.valueOf(new long[] {random.nextInt(1, 1 << REQUEST_COUNT)});
                Cause cause = createCause(random.nextInt(3));
                builder.addProduct(seed, requests, factors, cause);
                for (FaultSet set : expandProduct(factors)) {
                    requests.stream()
                            .forEach(
                                    index -> findingIdsByRow.putIfAbsent(new Row(seed, index, set), cause.computeId()));
                }
            }
        }
    }

    @Test
    void productsGiveTheirSetsOnceWithTheFirstCauseInPrintedOrder() {
        checkSamples((sample, random) -> {
            FailingSetDiagram diagram = sample.builder.build();
            List<String> lines = diagram.streamSets()
                    .map(set -> set.faults().size() == 0 ? "" : set.faults().toString())
                    .toList();

            assertThat(listRows(diagram)).isEqualTo(sample.findingIdsByRow);
            assertThat(lines).isSorted().hasSize((int) diagram.countSets());
            assertThat(listRows(DiagramCodec.decodeDiagram(DiagramCodec.encodeDiagram(diagram))))
                    .isEqualTo(sample.findingIdsByRow);
        });
    }

    @Test
    void setsThatArriveOneByOneGiveTheSameBytesAsTheirProducts() {
        checkSamples((sample, random) -> {
            DiagramBuilder builder = new DiagramBuilder();
            sample.findingIdsByRow.forEach((row, id) -> builder.addSet(
                    new SetLabel(row.seed(), BitSet.valueOf(new long[] {1L << row.requestIndex()}), id, true),
                    row.faults()));

            assertThat(DiagramCodec.encodeDiagram(builder.build()))
                    .isEqualTo(DiagramCodec.encodeDiagram(sample.builder.build()));
        });
    }

    @Test
    void addingADiagramReturnsWhatIsNewAndRemovingItDropsItsRows() {
        checkSamples((sample, random) -> {
            Sample other = new Sample(random);
            Map<Row, String> expectedAdded = new HashMap<>(other.findingIdsByRow);
            expectedAdded.keySet().removeAll(sample.findingIdsByRow.keySet());

            assertThat(listRows(sample.builder.addDiagram(other.builder.build())))
                    .isEqualTo(expectedAdded);
            sample.findingIdsByRow.putAll(expectedAdded);
            assertThat(listRows(sample.builder.build())).isEqualTo(sample.findingIdsByRow);
            sample.builder.removeDiagram(other.builder.build());
            sample.findingIdsByRow.keySet().removeAll(other.findingIdsByRow.keySet());
            assertThat(listRows(sample.builder.build())).isEqualTo(sample.findingIdsByRow);
        });
    }

    @Test
    void unitingDiagramsAtOnceGivesTheSameBytesAsAddingThemInOrder() {
        checkSamples((sample, random) -> {
            List<FailingSetDiagram> diagrams = new ArrayList<>(List.of(sample.builder.build()));
            for (int count = random.nextInt(8); count > 0; count--) {
                FailingSetDiagram diagram =
                        random.nextInt(5) == 0 ? diagrams.get(0) : new Sample(random).builder.build();
                sample.builder.addDiagram(diagram);
                diagrams.add(DiagramCodec.decompressDiagram(DiagramCodec.compressDiagram(diagram)));
            }

            assertThat(DiagramCodec.encodeDiagram(DiagramUnion.uniteDiagrams(diagrams)))
                    .isEqualTo(DiagramCodec.encodeDiagram(sample.builder.build()));
        });
    }

    @Test
    void consecutiveRangesVisitEachSetOnce() {
        checkSamples((sample, random) -> {
            FailingSetDiagram diagram = sample.builder.build();
            int rangeSize = 1 + random.nextInt(7);
            List<FailingSet> sets = new ArrayList<>();
            for (long offset = 0; offset < diagram.countSets(); offset += rangeSize) {
                diagram.visitRange(offset, offset + rangeSize, sets::add);
            }

            assertThat(sets)
                    .containsExactlyInAnyOrderElementsOf(diagram.streamSets().toList());
        });
    }

    @Test
    void retainingADiagramKeepsTheCommonSets() {
        checkSamples((sample, random) -> {
            Sample other = new Sample(random);
            List<FaultSet> otherSets =
                    other.findingIdsByRow.keySet().stream().map(Row::faults).toList();
            sample.findingIdsByRow.keySet().removeIf(row -> !otherSets.contains(row.faults()));

            sample.builder.retainDiagram(other.builder.build(), (labels, otherLabels) -> labels);

            assertThat(listRows(sample.builder.build())).isEqualTo(sample.findingIdsByRow);
        });
    }

    @Test
    void queriesAgreeWithTheListOfSets() {
        checkSamples((sample, random) -> {
            FailingSetDiagram diagram = sample.builder.build();
            List<FailingSet> sets = diagram.streamSets().toList();
            Fault fault = createFault(random.nextInt(12));
            FaultSet superset = new FaultSet(random.ints(7, 0, 12)
                    .mapToObj(FailingSetDiagramTest::createFault)
                    .toList());
            Map<List<Object>, Long> counts = new HashMap<>();
            diagram.countSets((label, size, count) -> counts.merge(List.of(label, size), count, Long::sum));
            List<FailingSet> smallestSets = new ArrayList<>();
            diagram.visitSmallestSets(2, smallestSets::add);

            assertThat(counts)
                    .isEqualTo(sets.stream()
                            .collect(Collectors.groupingBy(
                                    set -> List.<Object>of(
                                            set.toLabel(), set.faults().size()),
                                    Collectors.counting())));
            assertThat(diagram.findSubsets(superset))
                    .isEqualTo(sets.stream()
                            .filter(set ->
                                    superset.faults().containsAll(set.faults().faults()))
                            .toList());
            assertThat(sample.builder.containsSubset(superset, label -> label.matchesRequest(1, 0)))
                    .isEqualTo(diagram.findSubsets(superset).stream().anyMatch(set -> set.matchesRequest(1, 0)));
            assertThat(diagram.countSetsWithout(fault::equals))
                    .isEqualTo(sets.stream()
                            .filter(set -> !set.faults().contains(fault))
                            .collect(Collectors.groupingBy(FailingSet::findingId, Collectors.counting())));
            assertThat(diagram.findSmallestSizes().get(fault))
                    .isEqualTo(sets.stream()
                            .filter(set -> set.faults().contains(fault))
                            .map(set -> set.faults().size())
                            .min(Integer::compare)
                            .orElse(null));
            assertThat(sets).containsAll(smallestSets);
            sets.stream()
                    .collect(Collectors.groupingBy(FailingSet::toLabel))
                    .values()
                    .forEach(group -> assertThat(smallestSets)
                            .containsAll(group.stream()
                                    .sorted(Comparator.comparing(FailingSet::faults))
                                    .limit(2)
                                    .toList()));
        });
    }

    @Test
    void aProductOfInterleavedFactorsNeedsNodesInProportionToTheirSum() {
        List<List<Fault>> factors = IntStream.range(0, 3)
                .mapToObj(factor -> IntStream.range(0, 20_000)
                        .mapToObj(index -> createFault(3 * index + factor))
                        .toList())
                .toList();
        DiagramBuilder builder = new DiagramBuilder();

        builder.addProduct(1, FIRST_REQUEST, factors, createCause(0));

        assertThat(builder.countSets()).isEqualTo(20_000L * 20_000 * 20_000);
        assertThat(builder.build().getNodeCount()).isLessThanOrEqualTo(4 * 60_000);
    }

    @Test
    void singleSetsAreFactoredAcrossMergesAndCompactions() {
        DiagramBuilder builder = new DiagramBuilder();
        List<Fault> faults = IntStream.range(0, 180)
                .mapToObj(FailingSetDiagramTest::createFault)
                .toList();

        expandProduct(List.of(faults.subList(0, 60), faults.subList(60, 120), faults.subList(120, 180)))
                .forEach(set -> builder.addSet(1, FIRST_REQUEST, set, createCause(0)));

        assertThat(builder.countSets()).isEqualTo(60 * 60 * 60);
        assertThat(builder.build().getNodeCount()).isLessThanOrEqualTo(4 * 180);
    }

    @Test
    void aDamagedMessageIsRefused() {
        DiagramBuilder builder = new DiagramBuilder();
        builder.addSet(1, FIRST_REQUEST, FaultSet.of(createFault(0), createFault(1)), createCause(0));
        DiagramMessage message = DiagramCodec.encodeDiagram(builder.build());

        for (DiagramMessage.Builder damaged : List.of(
                message.toBuilder().setRoot(2),
                message.toBuilder().setLowChildren(0, 0),
                message.toBuilder().setHighChildren(0, -3),
                message.toBuilder().setFaultIndexes(1, 2),
                message.toBuilder().clearRequestSets())) {
            assertThatThrownBy(() -> DiagramCodec.decodeDiagram(damaged.build()))
                    .isInstanceOf(InputException.class)
                    .hasMessageContaining("damaged");
        }
    }

    private static void checkSamples(BiConsumer<Sample, SplittableRandom> check) {
        for (int seed = 0; seed < 400; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            try {
                check.accept(new Sample(random), random);
            } catch (AssertionError e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
    }

    @Test
    void addedFaultJoinsEverySetAtItsPositionInTheOrder() {
        checkSamples((sample, random) -> {
            Fault added = new Fault(FaultKind.CRASH, "store." + random.nextInt(100, 1000));
            Map<Row, String> expectedRows = new HashMap<>();
            sample.findingIdsByRow.forEach((row, findingId) -> expectedRows.put(
                    new Row(row.seed(), row.requestIndex(), row.faults().with(added)), findingId));

            FailingSetDiagram extended = sample.builder.build().withFault(added);

            assertThat(listRows(DiagramCodec.decodeDiagram(DiagramCodec.encodeDiagram(extended))))
                    .isEqualTo(expectedRows);
            assertThat(extended.streamSets().map(set -> set.faults().toString()))
                    .isSorted();
        });
    }

    private static Map<Row, String> listRows(FailingSetDiagram diagram) {
        Map<Row, String> rows = new HashMap<>();
        diagram.streamSets()
                .forEach(set -> set.requests().stream()
                        .forEach(index -> assertThat(
                                        rows.put(new Row(set.seed(), index, set.faults()), set.findingId()))
                                .isNull()));
        return rows;
    }

    private static List<FaultSet> expandProduct(List<List<Fault>> factors) {
        List<FaultSet> sets = List.of(FaultSet.EMPTY);
        for (List<Fault> factor : factors) {
            sets = sets.stream()
                    .flatMap(set -> factor.stream()
                            .filter(fault -> !set.contains(fault))
                            .map(set::with))
                    .toList();
        }
        return sets;
    }

    private static Fault createFault(int index) {
        return new Fault(FaultKind.CRASH, "store." + index);
    }

    private static Cause createCause(int index) {
        return new Cause(Outcome.VIOLATION, "api", "step" + index, "returned error");
    }
}
