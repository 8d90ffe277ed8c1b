package org.ldfi.cli;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next part to start. A flow begins with its widest part, whose lineage leaves its other parts little to learn. The largest
 * flows go first, and the parts with fewer faults last, so that the campaign ends with short parts; journal/company-night.md.
 */
final class PartQueue {
    /** @param meshSize any measure of the endpoints that the flow can call */
    record Part(@Nullable String flow, int meshSize, int faultKindCount, int maxFaults) {}

    private static final Comparator<Part> WIDEST_FIRST = Comparator.comparingInt(Part::faultKindCount)
            .thenComparingInt(Part::maxFaults)
            .reversed();

    private final List<Part> parts;
    private final List<Integer> pendingIndexes;

    PartQueue(List<Part> parts, IntPredicate isPending) {
        this.parts = parts;
        Comparator<Part> order = Comparator.comparing(this::isSmallerThanWidest)
                .thenComparing(Part::meshSize, Comparator.reverseOrder())
                .thenComparing(WIDEST_FIRST);
        pendingIndexes = new ArrayList<>(IntStream.range(0, parts.size())
                .filter(isPending)
                .boxed()
                .sorted(Comparator.comparing(parts::get, order))
                .toList());
    }

    int size() {
        return pendingIndexes.size();
    }

    /** Returns the indexes of all parts that have the flow of {@code partIndex}. */
    IntStream streamSiblings(int partIndex) {
        return streamParts(parts.get(partIndex).flow());
    }

    /** Removes the next part, and returns its index. One whose flow is running and has no complete part yet starts only if no other can. */
    int takeNext(IntPredicate isRunning, IntPredicate isComplete) {
        Integer next = pendingIndexes.stream()
                .filter(index -> streamSiblings(index).noneMatch(isRunning)
                        || streamSiblings(index).anyMatch(isComplete))
                .findFirst()
                .orElse(pendingIndexes.get(0));
        pendingIndexes.remove(next);
        return next;
    }

    private boolean isSmallerThanWidest(Part part) {
        Part widest =
                streamParts(part.flow()).mapToObj(parts::get).min(WIDEST_FIRST).orElseThrow();
        return part.maxFaults() < widest.maxFaults();
    }

    private IntStream streamParts(@Nullable String flow) {
        return IntStream.range(0, parts.size())
                .filter(index -> Objects.equals(parts.get(index).flow(), flow));
    }
}
