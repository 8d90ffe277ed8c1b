package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.ldfi.cli.PartQueue.Part;

class PartQueueTest {
    private static final List<Part> PARTS = List.of(
            new Part("small", 10, 3, 1),
            new Part("large", 90, 3, 1),
            new Part("small", 10, 9, 2),
            new Part("large", 90, 9, 2),
            new Part("large", 90, 3, 3));

    @Test
    void widestPartsOfTheLargestFlowsStartFirstAndPartsWithFewerFaultsLast() {
        assertThat(startAllParts(index -> true, index -> index == 2 || index == 3))
                .containsExactly(3, 4, 2, 1, 0);
    }

    @Test
    void partWithoutALineageToReuseStartsOnlyIfNoOtherCan() {
        assertThat(startAllParts(index -> true, index -> false)).containsExactly(3, 2, 4, 1, 0);
        assertThat(startAllParts(index -> index != 2, index -> index == 2)).containsExactly(3, 0, 4, 1);
    }

    private static List<Integer> startAllParts(IntPredicate isPending, IntPredicate isComplete) {
        PartQueue queue = new PartQueue(PARTS, isPending);
        List<Integer> startedIndexes = new ArrayList<>();
        while (queue.size() > 0) {
            startedIndexes.add(queue.takeNext(startedIndexes::contains, isComplete));
        }
        return startedIndexes;
    }
}
