package org.ldfi.solver;

import java.util.BitSet;
import java.util.IdentityHashMap;

/** Unites sets of requests that are never modified, so that the findings with equal operands share one result. */
final class RequestUnions {
    record Requests(BitSet indexes, int count) {
        static final Requests NONE = new Requests(new BitSet(), 0);
    }

    private final IdentityHashMap<BitSet, IdentityHashMap<BitSet, Requests>> unionsByOperands = new IdentityHashMap<>();

    Requests uniteRequests(Requests known, BitSet added) {
        return unionsByOperands
                .computeIfAbsent(known.indexes(), absent -> new IdentityHashMap<>(1))
                .computeIfAbsent(added, absent -> {
                    BitSet union = (BitSet) added.clone();
                    union.or(known.indexes());
                    int count = union.cardinality();
                    return count == known.count() ? known : new Requests(union.equals(added) ? added : union, count);
                });
    }
}
