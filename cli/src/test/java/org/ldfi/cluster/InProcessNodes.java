package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.node.CoordinatorNode;
import org.ldfi.cluster.node.WorkerNode;

/** Coordinators and workers on threads of the test's process, which restart much faster than processes do. */
public final class InProcessNodes implements AutoCloseable {
    private final ClusterDirectory directory;
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final Map<String, RunningNode> nodes = new HashMap<>();

    private record RunningNode(CountDownLatch stop, Future<?> end) {}

    public InProcessNodes(ClusterDirectory directory) {
        this.directory = directory;
    }

    public void startNode(String name) {
        CountDownLatch stop = new CountDownLatch(1);
        Path dataDirectory = directory.getDataDirectory(name);
        nodes.put(name, new RunningNode(stop, executor.submit(() -> {
            if (name.startsWith("worker")) {
                new WorkerNode(directory, name, dataDirectory, 1, null, null).run(stop);
            } else {
                new CoordinatorNode(directory, name, dataDirectory, null, () -> {}).run(stop);
            }
            return null;
        })));
    }

    public void stopNode(String name) {
        RunningNode node = Objects.requireNonNull(nodes.remove(name), name);
        node.stop().countDown();
        assertThat(node.end()).succeedsWithin(TestCluster.TIMEOUT);
    }

    @Override
    public void close() {
        nodes.values().forEach(node -> node.stop().countDown());
        List.copyOf(nodes.keySet()).forEach(this::stopNode);
        executor.shutdown();
    }
}
