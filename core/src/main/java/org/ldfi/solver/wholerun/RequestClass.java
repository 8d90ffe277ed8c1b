package org.ldfi.solver.wholerun;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.SpanKind;
import org.ldfi.solver.proto.WholeRunObservation;

/** The request groups that, under one seed, have had the same run for every settled fault set. */
final class RequestClass {
    record Result(Judgement judgement, WholeRunObservation observation) {}

    /** A candidate that is not yet settled, with its results by request group. */
    record PendingCandidate(int[] set, FaultSet faults, Map<Integer, Result> resultsByGroup) {}

    final long seed;
    final CandidateGenerator generator;
    final Map<FaultSet, PendingCandidate> pendingCandidates = new LinkedHashMap<>();
    /** The attribute tests on which all groups of the class are known to agree. */
    final Set<SpanKind.AttributeTest> agreedTests = new HashSet<>();

    /** The round of the experiments that the class requests now. */
    int round = 1;

    /** Whether the groups are together only because there was no room for their classes, and not because their runs agree. */
    boolean isUndivided;

    /** Whether the class has inherited the runs of another class's request, which only {@code attributes_traced} allows. */
    boolean hasInheritedRuns;

    /** Ascending. A bit set for each class would take space in proportion to the square of the requests. */
    private IntList groups;

    RequestClass(long seed, IntList groups, CandidateGenerator generator) {
        this.seed = seed;
        this.generator = generator;
        this.groups = groups;
    }

    IntList getGroups() {
        return groups;
    }

    /** Keeps only {@code keptGroups}, after {@link #splitOff} has moved the others. */
    void retainGroups(IntList keptGroups) {
        groups = keptGroups;
    }

    /** Returns the group whose run stands for the whole class. */
    int getFirstGroup() {
        return groups.getInt(0);
    }

    /** Moves {@code part}, which excludes the first group, to a new class that inherits all that is settled. */
    RequestClass splitOff(IntList part) {
        RequestClass other = new RequestClass(seed, part, generator.copyGenerator());
        other.round = round + 1;
        other.agreedTests.addAll(agreedTests);
        for (PendingCandidate candidate : pendingCandidates.values()) {
            Map<Integer, Result> movedResults = new TreeMap<>();
            part.intStream()
                    .filter(candidate.resultsByGroup()::containsKey)
                    .forEach(group ->
                            movedResults.put(group, candidate.resultsByGroup().remove(group)));
            other.pendingCandidates.put(
                    candidate.faults(), new PendingCandidate(candidate.set(), candidate.faults(), movedResults));
        }
        return other;
    }
}
