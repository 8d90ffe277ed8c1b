package org.ldfi.targets.http.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class StandingConnectionsTest {
    @Test
    void runWaitsForAConnectionThatWasOpenedBetweenRequestsAndThenClosed() throws InterruptedException {
        StandingConnections connections = new StandingConnections();
        EmbeddedChannel first = new EmbeddedChannel();
        connections.addConnection(first, true);
        connections.awaitReconnection();
        first.finishAndReleaseAll();

        Thread nextRun = new Thread(connections::awaitReconnection);
        nextRun.start();
        await().until(() -> nextRun.getState() == Thread.State.TIMED_WAITING || !nextRun.isAlive());

        assertThat(nextRun.isAlive()).isTrue();
        connections.addConnection(new EmbeddedChannel(), true);
        nextRun.join();
    }
}
