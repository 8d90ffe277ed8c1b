package org.ldfi.solver.wholerun;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Interner;
import org.ldfi.solver.IntSequenceTable;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.StrategyContext;
import org.ldfi.solver.proto.WholeRunDelta;
import org.ldfi.solver.proto.WholeRunObservation;

/** Numbers the points, and stores each distinct clause (a run's reached points) as a difference from a reference run. */
final class ClauseTable {
    /** A run that differs from its reference in more points than this becomes a reference for its supersets. */
    private static final int MAX_DIFFERENCE_SIZE = 32;
    /** Bounds the deltas when thousands of requests all differ. */
    private static final int MAX_REFERENCES_PER_KEY = 16;

    private final StrategyContext context;
    private final Interner<Fault> points = new Interner<>();
    private final List<BitSet> references = new ArrayList<>(List.of(new BitSet()));
    private final Object2IntOpenHashMap<ReferenceKey> referenceCounts = new Object2IntOpenHashMap<>();
    /** Each clause is the complement of its reference's id, then its sorted toggled points. */
    private final IntSequenceTable clauses = new IntSequenceTable();

    private final IntArrayList referenceIds = new IntArrayList();
    private final IntArrayList pointCounts = new IntArrayList();
    private int publishedPointCount;

    ClauseTable(StrategyContext context) {
        this.context = context;
    }

    /** Returns the id of the observation's clause. With {@code mayPublish}, the run may become a reference. */
    int internClause(WholeRunObservation observation, ReferenceKey key, boolean mayPublish) {
        int referenceId = observation.getReference();
        BitSet reached = decodePoints(observation);
        BitSet difference = (BitSet) reached.clone();
        difference.xor(references.get(referenceId));
        boolean isDistant = referenceId == 0 || difference.cardinality() > MAX_DIFFERENCE_SIZE;
        if (mayPublish && isDistant && referenceCounts.addTo(key, 1) < MAX_REFERENCES_PER_KEY) {
            referenceId = publishReference(key, reached);
            difference.clear();
        }
        IntArrayList clause = IntArrayList.of(~referenceId);
        difference.stream().forEach(clause::add);
        int clauseId = clauses.internSequence(clause.toIntArray());
        if (clauseId == referenceIds.size()) {
            referenceIds.add(referenceId);
            pointCounts.add(reached.cardinality());
        }
        return clauseId;
    }

    /** Returns the points that the observed run reached, in the order of their numbers. */
    List<Fault> listPoints(WholeRunObservation observation) {
        return decodePoints(observation).stream().mapToObj(points::getValue).toList();
    }

    boolean containsPoint(int clauseId, int point) {
        return references.get(referenceIds.getInt(clauseId)).get(point) != clauses.containsElement(clauseId, point);
    }

    BitSet getPoints(int clauseId) {
        BitSet reached = (BitSet) references.get(referenceIds.getInt(clauseId)).clone();
        Arrays.stream(clauses.getSequence(clauseId)).skip(1).forEach(reached::flip);
        return reached;
    }

    int getPointCount(int clauseId) {
        return pointCounts.getInt(clauseId);
    }

    boolean isCrash(int point) {
        return points.getValue(point).kind().isCrash();
    }

    /** Returns the sorted numbers of {@code faults}. A fault that no run has reached gets a negative one. */
    int[] findPoints(FaultSet faults) {
        return faults.faults().stream().mapToInt(points::findId).sorted().toArray();
    }

    FaultSet toFaultSet(int[] set) {
        return new FaultSet(Arrays.stream(set).mapToObj(points::getValue).toList());
    }

    private BitSet decodePoints(WholeRunObservation observation) {
        BitSet reached = (BitSet) references.get(observation.getReference()).clone();
        observation.getToggledPointsList().forEach(reached::flip);
        observation.getNewPointsList().forEach(faultId -> reached.set(points.internValue(Fault.parse(faultId))));
        return reached;
    }

    private int publishReference(ReferenceKey key, BitSet reached) {
        WholeRunDelta.Builder delta = WholeRunDelta.newBuilder()
                .setSeed(key.seed())
                .addAllFaultIds(key.faults().getIds())
                .setReachedPoints(SolverCodec.encodeBitSet(reached));
        for (; publishedPointCount < points.size(); publishedPointCount++) {
            delta.addNewPoints(points.getValue(publishedPointCount).getId());
        }
        context.publishDelta(delta.build().toByteString());
        references.add(reached);
        return references.size() - 1;
    }
}
