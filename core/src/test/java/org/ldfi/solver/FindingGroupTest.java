package org.ldfi.solver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;

class FindingGroupTest {
    private final FindingGroup group = new FindingGroup("finding", 1_000_000);

    @Test
    void aSelectionIsLimitedOnlyByTheHeap() {
        offerSamples(250_000, 256L << 20);

        assertThat(group.getSamples()).hasSize(250_000);
    }

    @Test
    void aSelectionThatCannotFitFailsBeforeItFillsTheHeap() {
        assertThatThrownBy(() -> offerSamples(250_000, 1L << 20))
                .isInstanceOf(OutOfMemoryError.class)
                .hasMessageContaining("--confirm 1000000 selects more than 1024");
    }

    private void offerSamples(int sampleCount, long heapBytes) {
        FindingGroup.SampleCounter counter = new FindingGroup.SampleCounter(List.of(group), heapBytes);
        for (int index = 0; index < sampleCount; index++) {
            FaultSet faults = FaultSet.parse(List.of("crash:store." + index));
            counter.offerSample(group, new FindingGroup.Sample(new Experiment(1, Request.EMPTY, faults), 0, 0));
        }
    }
}
