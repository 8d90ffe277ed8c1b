package org.ldfi.lineage.graph;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class WorkMeterInterruptTest {
    @Test
    void anInterruptStopsTheNextUnitOfWork() {
        WorkMeter meter = new WorkMeter();
        meter.addWork(1);

        Thread.currentThread().interrupt();
        try {
            assertThatThrownBy(() -> meter.addWork(1)).isInstanceOf(CancellationException.class);
        } finally {
            Thread.interrupted();
        }
    }
}
