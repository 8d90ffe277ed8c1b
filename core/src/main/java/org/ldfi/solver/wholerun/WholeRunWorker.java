package org.ldfi.solver.wholerun;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Results;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;
import org.ldfi.solver.RequestGroups;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.StrategyWorker;
import org.ldfi.solver.finder.TraceAnalyzer;
import org.ldfi.solver.proto.WholeRunDelta;
import org.ldfi.solver.proto.WholeRunObservation;

/** Reduces a trace to its attribute tests and to its reached points, as a difference from the closest reference run. */
public final class WholeRunWorker implements StrategyWorker {
    private record Reference(int id, BitSet reachedPoints) {}

    private final int maxFaults;
    private final boolean hasSeveralGroups;
    private final FaultFilter filter;
    private final Predicate<Fault> isInScope;
    private final Map<Fault, Integer> pointIds = new ConcurrentHashMap<>();
    private final Map<ReferenceKey, List<Reference>> referencesByKey = new ConcurrentHashMap<>();
    private final TraceAnalyzer analyzer;
    private int referenceCount = 1;

    public WholeRunWorker(SearchOptions options) {
        maxFaults = options.maxFaults();
        hasSeveralGroups = new RequestGroups(options).getGroupCount() > 1;
        analyzer = new TraceAnalyzer(options);
        filter = options.filter();
        isInScope = options.filter().toPredicate();
    }

    @Override
    public synchronized void mergeDelta(ByteString bytes) {
        WholeRunDelta delta = SolverCodec.parseMessage(WholeRunDelta.parser(), bytes);
        if (delta.getFaultFreeKeysCount() > 0) {
            analyzer.addFaultFreeKeys(delta.getFaultFreeKeysList());
            return;
        }
        for (String faultId : delta.getNewPointsList()) {
            pointIds.put(Fault.parse(faultId), pointIds.size());
        }
        ReferenceKey key = new ReferenceKey(delta.getSeed(), FaultSet.parse(delta.getFaultIdsList()));
        Reference reference = new Reference(referenceCount++, SolverCodec.decodeBitSet(delta.getReachedPoints()));
        referencesByKey
                .computeIfAbsent(key, unused -> new CopyOnWriteArrayList<>())
                .add(reference);
    }

    @Override
    public ByteString reduceTrace(Experiment experiment, Evidence evidence, TraceNode root, boolean offersProbes) {
        WholeRunObservation.Builder observation = WholeRunObservation.newBuilder();
        if (hasSeveralGroups && evidence.attributesTraced()) {
            addAttributeTests(observation, evidence);
        }
        observation.setAttributesUntraced(hasSeveralGroups && !evidence.attributesTraced());
        // Only a passing set below the size limit is ever extended.
        if (experiment.faults().size() < maxFaults && root.getResult().equals(Results.PASS)) {
            Set<Fault> points = InjectionPoints.collectPoints(root, filter.kinds(), isInScope);
            if (evidence.notes() != null) {
                evidence.notes().otherPoints().stream().filter(isInScope).forEach(points::add);
                points.removeIf(point -> !experiment.faults().contains(point)
                        && experiment.faults().faults().stream().anyMatch(point::isOnSameAttempt));
            }
            addReachedPoints(observation, experiment, points);
        }
        if (!evidence.structured()) {
            observation.setFinder(analyzer.analyzeTrace(experiment, root, true));
        }
        return observation.build().toByteString();
    }

    @Override
    public ByteString reduceIncompleteEvidence(Experiment experiment, Evidence evidence) {
        TraceNode root = EvidenceChecker.checkEvidence(filter.addGivenFaults(experiment), evidence)
                .root();
        return root == null || evidence.structured()
                ? ByteString.EMPTY
                : WholeRunObservation.newBuilder()
                        .setFinder(analyzer.analyzeTrace(experiment, root, false))
                        .build()
                        .toByteString();
    }

    /** Returns an empty answer: a job can only come from a strategy that the whole-run search has replaced. */
    @Override
    public ByteString solveJob(ByteString job) {
        return ByteString.EMPTY;
    }

    private static void addAttributeTests(WholeRunObservation.Builder observation, Evidence evidence) {
        Set<SpanKind.AttributeTest> tests = new LinkedHashSet<>();
        for (Span span : evidence.spans()) {
            if (span.kind() instanceof SpanKind.AttributeTest test && tests.add(test)) {
                observation.addAttributeTestsBuilder().setKey(test.key()).addAllValues(test.values());
            }
        }
    }

    private void addReachedPoints(WholeRunObservation.Builder observation, Experiment experiment, Set<Fault> points) {
        BitSet reachedPoints = new BitSet();
        for (Fault point : points) {
            Integer pointId = pointIds.get(point);
            if (pointId == null) {
                observation.addNewPoints(point.getId());
            } else {
                reachedPoints.set(pointId);
            }
        }
        BitSet smallestDifference = reachedPoints;
        for (Reference reference : findReferences(experiment)) {
            BitSet difference = (BitSet) reachedPoints.clone();
            difference.xor(reference.reachedPoints());
            if (difference.cardinality() < smallestDifference.cardinality()) {
                smallestDifference = difference;
                observation.setReference(reference.id());
            }
        }
        smallestDifference.stream().forEach(observation::addToggledPoints);
    }

    /** Returns the reference runs with no fault, and those with one fault fewer than {@code experiment}. */
    private List<Reference> findReferences(Experiment experiment) {
        Set<FaultSet> subsets = new LinkedHashSet<>(List.of(FaultSet.EMPTY));
        experiment
                .faults()
                .faults()
                .forEach(fault -> subsets.add(experiment.faults().without(fault)));
        List<Reference> references = new ArrayList<>();
        for (FaultSet subset : subsets) {
            references.addAll(referencesByKey.getOrDefault(new ReferenceKey(experiment.seed(), subset), List.of()));
        }
        return references;
    }
}
