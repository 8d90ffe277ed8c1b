package org.ldfi.solver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.ldfi.differential.ExampleFiles;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Probe;
import org.ldfi.model.TargetException;

class ExperimentPriceTest {
    /** Three attempts of the client time out after 5,544 ms each. */
    private static final long TIMEOUTS_MS = 3 * 5544;

    private final Mesh mesh = ExampleFiles.readMesh("playback");

    @Test
    void priceHoldsTheVirtualTimeOfEverySession() throws TargetException {
        Evidence fast = runFaults();
        Evidence slow = runFaults("drop-request:play@1", "drop-request:play@2", "drop-request:play@3");
        long fastMs = computePriceMs(36_000, fast) - 36_000;
        TargetAnswer probed = new TargetAnswer.Probed(Probe.EMPTY, 0, List.of(fast, slow, fast));

        assertThat(fastMs).isBetween(500L, 700L);
        assertThat(computePriceMs(36_000, slow)).isEqualTo(36_000 + TIMEOUTS_MS + fastMs);
        assertThat(ExperimentPrice.computePriceMs(36_000, probed)).isEqualTo(36_000 + TIMEOUTS_MS + 3 * fastMs);
        assertThat(computePriceMs(72_000, slow)).isEqualTo(72_000 + TIMEOUTS_MS + fastMs);
        assertThat(computePriceMs(360, slow)).isEqualTo(360 + Math.round((TIMEOUTS_MS + fastMs) / 100.0));
        assertThat(computePriceMs(0, slow)).isZero();
    }

    private Evidence runFaults(String... faultIds) throws TargetException {
        return new Emulator(mesh).run(new Experiment(1, mesh.requests().get(0), FaultSet.parse(List.of(faultIds))));
    }

    private static long computePriceMs(long delayMs, Evidence evidence) {
        return ExperimentPrice.computePriceMs(delayMs, new TargetAnswer.WholeRun(evidence, false));
    }
}
