package org.ldfi.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.proto.Phase;

class PeerMonitorTest {
    @Test
    void aFollowerThatCommitsWithoutAcknowledgingDegradesTheCluster() {
        NodeState current = NodeState.newBuilder()
                .setPhase(Phase.PHASE_ACTIVE)
                .setCommitIndex(10)
                .setAcknowledgedIndex(10)
                .build();
        PeerMonitor monitor = new PeerMonitor("follower", null);

        monitor.recordAnswer(current.toBuilder().setAcknowledgedIndex(-1).build(), 10);
        assertThat(monitor.findBlocker(current)).contains(Blockers.forCatchingUp("follower"));

        monitor.recordAnswer(current, 10);
        assertThat(monitor.findBlocker(current)).isEmpty();
    }
}
