package org.ldfi.report.compare;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Base64;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Invocation;
import org.ldfi.report.store.SetDiagramFile;
import org.ldfi.solver.diagram.DiagramBuilder;
import org.ldfi.solver.diagram.DiagramCodec;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.diagram.SetLabel;
import org.ldfi.solver.diagram.UncoveredSetSearch;
import org.ldfi.solver.diagram.UncoveredSetSearch.KeyedSets;

/** The minimal failing sets of one finding, for any seed and request. Its JSON form is the compressed diagram in Base64. */
public final class FindingSets {
    /** The attempts of one call differ only in their numbers, so this order is numeric. */
    static final Comparator<String> ATTEMPT_ORDER =
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

    private static final SetLabel LABEL = new SetLabel(0, BitSet.valueOf(new long[] {1}), "", false);

    private final FailingSetDiagram diagram;

    private FindingSets(FailingSetDiagram diagram) {
        this.diagram = diagram;
    }

    static FindingSets of(FailingSetDiagram sets) {
        return new FindingSets(sets.mapLabels(label -> LABEL));
    }

    static FindingSets of(FaultSet faults) {
        DiagramBuilder builder = new DiagramBuilder();
        builder.addSet(LABEL, faults);
        return new FindingSets(builder.build());
    }

    static FindingSets uniteSets(List<FindingSets> operands) {
        DiagramBuilder builder = new DiagramBuilder();
        operands.forEach(operand -> builder.addDiagram(operand.diagram));
        return new FindingSets(builder.build());
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static FindingSets decodeSets(String text) throws IOException {
        return new FindingSets(SetDiagramFile.decompressDiagram(
                new ByteArrayInputStream(Base64.getDecoder().decode(text))));
    }

    @JsonValue
    String encodeSets() throws IOException {
        return Base64.getEncoder()
                .encodeToString(SetDiagramFile.compressDiagram(diagram).toByteArray());
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof FindingSets sets
                && DiagramCodec.encodeDiagram(diagram).equals(DiagramCodec.encodeDiagram(sets.diagram));
    }

    @Override
    public int hashCode() {
        return Long.hashCode(diagram.countSets());
    }

    List<FaultSet> listSmallestSets(int limit) {
        Set<FaultSet> sets = new TreeSet<>();
        diagram.visitSmallestSets(limit, set -> sets.add(set.faults()));
        return sets.stream().limit(limit).toList();
    }

    List<Fault> getFaults() {
        return diagram.getFaults();
    }

    boolean containsSet(FaultSet faults) {
        return diagram.findSubsets(faults).stream().anyMatch(set -> set.faults().equals(faults));
    }

    boolean isEmpty() {
        return diagram.countSets() == 0;
    }

    /** @param isInScope must accept every subset of a set that it accepts */
    Optional<FaultSet> findSmallestSet(Predicate<FaultSet> isInScope) {
        return findUncoveredSet(new FindingSets(FailingSetDiagram.NO_SETS), Fault::getId, isInScope);
    }

    /** Returns a smallest set in scope that contains no set of {@code covering}, by the keys of the faults. */
    Optional<FaultSet> findUncoveredSet(
            FindingSets covering, Function<Fault, String> keyFunction, Predicate<FaultSet> isInScope) {
        return UncoveredSetSearch.findSmallestSet(
                KeyedSets.of(diagram, keyFunction), KeyedSets.of(covering.diagram, keyFunction), isInScope);
    }

    /**
     * As {@link #findUncoveredSet}, but it tells the attempts of one call name apart, such as two queries of one table. It compares
     * their ranks among the attempts in these sets, since an unrelated call of that name shifts their numbers.
     */
    Optional<FaultSet> findUncoveredAttempts(FindingSets covering, Predicate<FaultSet> isInScope) {
        return UncoveredSetSearch.findSmallestSet(
                KeyedSets.of(subtractSets(covering).diagram, createRankedKeys()),
                KeyedSets.of(covering.diagram, covering.createRankedKeys()),
                isInScope);
    }

    FindingSets subtractSets(FindingSets removed) {
        DiagramBuilder builder = new DiagramBuilder();
        builder.addDiagram(diagram);
        builder.removeDiagram(removed.diagram);
        return new FindingSets(builder.build());
    }

    private Function<Fault, String> createRankedKeys() {
        Map<String, TreeSet<String>> attemptsByKey = diagram.getFaults().stream()
                .collect(Collectors.groupingBy(
                        FindingSets::toKey,
                        Collectors.mapping(
                                FindingSets::getAttemptName,
                                Collectors.toCollection(() -> new TreeSet<>(ATTEMPT_ORDER)))));
        return fault -> toKey(fault) + "@"
                + Objects.requireNonNull(attemptsByKey.get(toKey(fault)))
                        .headSet(getAttemptName(fault))
                        .size();
    }

    private static String getAttemptName(Fault fault) {
        return fault.kind().isOnAttempt() ? Invocation.getAttemptName(fault.getLocation()) : "";
    }

    /**
     * Returns the id of {@code fault} without the parts that routing and requests choose: the replica's index, the calls that lead
     * to the faulted one, the attempt's number and the message at which a stream is cut.
     */
    static String toKey(Fault fault) {
        FaultKind kind = fault.kind();
        if (kind == FaultKind.CRASH || kind == FaultKind.HANG) {
            return kind.getLabel() + ":" + SpanNames.getServiceName(fault.subject());
        }
        return kind.isOnAttempt()
                ? kind.getLabel() + ":" + maskReplica(SpanNames.getCallName(getAttemptName(fault)))
                        + (kind == FaultKind.CRASH_MID_RESPONSE
                                ? ""
                                : fault.subject().substring(fault.getLocation().length()))
                : fault.getId();
    }

    /** Removes the replica's index from the name of a command, such as {@code cache.0.tcp.get}. */
    static String maskReplica(String callName) {
        return callName.replaceFirst("\\.\\d+\\.tcp\\.", "._.tcp.");
    }

    static String toKey(FaultSet faults) {
        return faults.faults().stream().map(FindingSets::toKey).sorted().collect(Collectors.joining(" "));
    }
}
