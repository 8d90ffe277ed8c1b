package org.ldfi.targets.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.ldfi.targets.http.Discovery.ExperimentKey;
import org.ldfi.targets.http.Discovery.FailedRun;

class FailureLogTest {
    private final FakeCampaignLog log = new FakeCampaignLog();

    /** A new worker reads a failure, the late work that explains it, and a further failure. */
    @Test
    void anExplanationThatANewWorkerRepeatsErasesNoLaterFailure() {
        ExperimentKey key = new ExperimentKey(1, Map.of(), List.of("crash:store.0"));
        FailedRun prematureRun = new FailedRun(UUID.randomUUID(), key, "no charge", false, null, List.of());
        FailedRun laterRun = new FailedRun(UUID.randomUUID(), key, "two charges", false, null, List.of());
        DiscoveryChannel oldChannel = createChannel();
        FailureLog oldFailures = createFailureLog(oldChannel);
        for (FailureLog failures : List.of(oldFailures, createFailureLog(createChannel()))) {
            failures.addFailedRun(prematureRun);
            failures.explainByLateWork(key.toExperiment());
            failures.addFailedRun(laterRun);
        }

        oldChannel.pollDiscoveries().stream()
                .map(Discovery.ExplainedFailures.class::cast)
                .forEach(oldFailures::addExplanation);

        assertThat(oldFailures.countUnexplainedFailures(key.toExperiment())).isEqualTo(1);
    }

    private static FailureLog createFailureLog(DiscoveryChannel channel) {
        return new FailureLog(channel, new CoverageGaps(channel, List.of()));
    }

    private DiscoveryChannel createChannel() {
        DiscoveryChannel channel = new DiscoveryChannel();
        channel.buildId = "";
        channel.joinCampaign(log);
        return channel;
    }
}
