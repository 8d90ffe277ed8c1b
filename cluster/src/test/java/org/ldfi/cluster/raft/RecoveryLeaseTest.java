package org.ldfi.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.proto.Phase;
import org.ldfi.cluster.proto.RecoverRequest;
import org.ldfi.cluster.store.Epochs;

class RecoveryLeaseTest {
    private static final NodeState STATE = NodeState.newBuilder()
            .setName("node")
            .setPhase(Phase.PHASE_REJOINING)
            .build();

    private long nanoTime;

    @Test
    void aSecondRecoveryWaitsUntilTheFirstIsNoLongerRenewed() {
        RecoveryLease lease = new RecoveryLease(() -> nanoTime);
        RecoverRequest first = createRequest();
        RecoverRequest second = createRequest();
        for (int round = 0; round < 3; round++) {
            lease.acceptRequest(first, STATE);
            nanoTime += RecoveryLease.DURATION_NANOS - 1;
            assertThatThrownBy(() -> lease.acceptRequest(second, STATE)).isInstanceOf(UnavailableException.class);
            assertThat(lease.findRequest(STATE)).contains(first);
        }

        nanoTime++;
        assertThat(lease.findRequest(STATE)).isEmpty();
        lease.acceptRequest(second, STATE);
        assertThat(lease.findRequest(STATE)).contains(second);
    }

    private static RecoverRequest createRequest() {
        return RecoverRequest.newBuilder()
                .setEpoch(Epochs.createSuccessor(List.of()))
                .addMembers(STATE)
                .build();
    }
}
