package org.ldfi.solver.guarded.cutsets;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Child;

/** Some of the path faults that a cut or a delay can come from. It only guides the analysis: no conclusion rests on it. */
sealed interface Blame {
    /** The path fault with the index {@code kindIndex}, in any run of {@code rpc}. */
    record PathFault(Child.Rpc rpc, int kindIndex) implements Blame {}

    /** The path faults of both operands. */
    record Union(Blame first, Blame second) implements Blame {}

    @SuppressWarnings("ReferenceEquality") // Equal operands that are not identical only cost memory.
    static @Nullable Blame union(@Nullable Blame first, @Nullable Blame second) {
        return first == null || first == second ? second : second == null ? first : new Union(first, second);
    }

    default Set<PathFault> collectFaults() {
        Set<PathFault> faults = new HashSet<>();
        Set<Blame> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<Blame> pending = new ArrayDeque<>();
        for (Blame next = this; next != null; next = pending.poll()) {
            if (next instanceof PathFault fault) {
                faults.add(fault);
            } else if (next instanceof Union union && visited.add(union)) {
                pending.add(union.first);
                pending.add(union.second);
            }
        }
        return faults;
    }
}
