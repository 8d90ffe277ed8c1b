package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.ldfi.campaign.proto.LeaveRequest;
import org.ldfi.campaign.scheduler.CoordinatorOptions;

class LeaveRequestTest {
    @Test
    void requestWithoutAWorkerIdIsRefused() {
        SimulatedCluster cluster = SimulatedCluster.start(3, CoordinatorOptions.DEFAULT);

        assertThatThrownBy(
                        () -> cluster.call(coordinator -> coordinator.leaveCluster(LeaveRequest.getDefaultInstance())))
                .hasMessageContaining("needs an id");
    }
}
