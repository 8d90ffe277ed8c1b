package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Function;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.SimulatedCampaign.CampaignResult;

/** Runs simulated campaigns on an entry service that the test defines. */
abstract class SimulationTestBase {
    static final Duration WINDOW = Duration.ofSeconds(10);
    static final String RESET = "reset: '$SIMULATED'\n";

    @TempDir
    Path directory;

    static SystemSpec createSpec(boolean isDefective, int threshold, Duration window) {
        return new SystemSpec(
                1,
                SystemSpec.Behavior.NO_FALLBACK,
                isDefective,
                threshold,
                window,
                window,
                Duration.ofSeconds(1),
                0,
                false,
                false);
    }

    static SystemSpec createSpec(int replicaCount, Duration window) {
        return new SystemSpec(
                1,
                replicaCount == 1 ? SystemSpec.Behavior.NO_FALLBACK : SystemSpec.Behavior.NO_FAILOVER,
                false,
                1,
                window,
                window,
                Duration.ofSeconds(1),
                0,
                false,
                false);
    }

    /** The status 503 is accepted under faults. */
    CampaignResult runCampaign(SystemSpec spec, String settings, Function<SimulatedSystem, SimulatedFront> frontFactory)
            throws TargetException {
        SimulatedSystem system = new SimulatedSystem(spec, directory);
        system.frontFactory = (owner, unused) -> frontFactory.apply(owner);
        return SimulatedCampaign.runCampaign(
                spec.formatServicesFile().replace("expect: {", "expect: {status: [200, 503], ") + settings,
                system,
                directory);
    }

    static void assertPass(CampaignResult result) {
        assertThat(result.failuresByFault()).isEmpty();
        assertThat(result.flakinessByFault()).isEmpty();
        assertThat(result.gapMessages()).isEmpty();
    }
}
