package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.node.WorkerNode;

class WorkerNodeTest {
    @Test
    void aWorkerStartsAgainAfterTheHeapRanOutOutsideATask(@TempDir Path directory) {
        TestCluster cluster = new TestCluster(directory);
        cluster.runClusterCommand("init", "--coordinators", 1).assertExitCode(ExitCode.OK);
        AtomicInteger startCount = new AtomicInteger();
        // Each started worker waits on this latch once.
        CountDownLatch stop = new CountDownLatch(1) {
            @Override
            public boolean await(long timeout, TimeUnit unit) {
                if (startCount.incrementAndGet() == 1) {
                    throw new CompletionException(new OutOfMemoryError("Java heap space"));
                }
                return true;
            }
        };
        WorkerNode node = new WorkerNode(cluster.getDirectory(), "worker-0", directory.resolve("data"), 1, null, null);

        assertThatNoException().isThrownBy(() -> node.run(stop));

        assertThat(startCount).hasValue(2);
    }
}
