package org.ldfi.solver.guarded;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a campaign's lineage derives for one fault set.
 *
 * @param result the root's result, or null if the set reaches a hypothesis
 * @param alternatives those that the derivation uses and the fault-free run does not, parents first
 * @param sharedRunIndex the counted experiment, from 0, that has lost its spans for another request class and stands for this one; or -1
 */
public record Explanation(@Nullable String result, List<Alternative> alternatives, int sharedRunIndex) {
    /**
     * One observed decision of a rule.
     *
     * @param span the attempt path of the enclosing handler, then the names of the spans inside it
     * @param condition the results of the previous stage; empty at the start of the span
     * @param action the children that the span started next, or its result
     * @param experimentIndex the first counted experiment that showed it, from 0
     */
    public record Alternative(String span, String condition, String action, int experimentIndex) {}
}
