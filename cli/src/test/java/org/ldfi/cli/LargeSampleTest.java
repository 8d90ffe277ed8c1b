package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.solver.SearchOptions;

class LargeSampleTest {
    /** The hash codes of these requests cluster, so a set with linear probing needs quadratic time. Each search builds one. */
    @Test
    @Timeout(value = 45, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void scopeOfRequestsWithNumberedAttributesIsIndexedQuickly() {
        List<Request> requests = IntStream.range(0, 200_000)
                .mapToObj(index ->
                        new Request(Map.of("device", index % 2 == 0 ? "phone" : "tv", "s", Integer.toString(index))))
                .toList();
        SearchOptions options = new SearchOptions(
                1,
                1,
                List.of(1L),
                requests,
                FaultFilter.DEFAULT,
                SearchOptions.Mode.GUARDED,
                SearchOptions.Packing.AUTO,
                1,
                0,
                List.of(),
                List.of(),
                1);

        for (int searchIndex = 0; searchIndex < 20; searchIndex++) {
            assertThat(options.createScopePredicate())
                    .accepts(new Experiment(1, requests.get(7), FaultSet.EMPTY))
                    .rejects(new Experiment(1, Request.EMPTY, FaultSet.EMPTY));
        }
    }
}
