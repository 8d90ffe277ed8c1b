package org.ldfi.solver.inferred.model;

import java.util.List;

/**
 * A part of a handler. Features are numbered in post-order, so a node owns those from {@link #from} up to, but not including,
 * {@link #to}. Its last feature is its own, and identifies it.
 */
public sealed interface Node {
    int from();

    int to();

    default int getFeature() {
        return to() - 1;
    }

    /** Consecutive attempts of one call. Its feature is the last result. It takes no time if its first attempt is skipped. */
    record Call(String name, List<Step> steps, int from, int to) implements Node {}

    /** Accesses that no one attempt precedes, in their order. Its feature has no value. */
    record Accesses(List<Access> accesses, int from, int to) implements Node {}

    /** Starts {@code second} when {@code first} has ended or, if {@code isParallel}, with it. Its feature has no value. */
    record Pair(Node first, Node second, boolean isParallel, int from, int to) implements Node {}

    /** Ends with {@code child}, or after {@code timeoutMs} if that is earlier. The child then goes on unobserved. */
    record Deadline(Node child, long timeoutMs, int from, int to) implements Node {}
}
