package org.ldfi.cluster.launch;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.CoordinatorAddress;
import org.ldfi.model.InputException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Symbolic links to the cluster directories that this user has created on this machine. No process holds the ports of a
 * stopped node, so only its connection file shows that they are taken. A cluster works without its link.
 */
public record LocalClusters(Path linkDirectory) {
    public static final LocalClusters OF_USER = new LocalClusters(
            Path.of(System.getProperty("java.io.tmpdir"), "ldfi-clusters-" + System.getProperty("user.name")));

    private static final Logger LOGGER = LoggerFactory.getLogger(LocalClusters.class);

    public void addCluster(ClusterDirectory directory) {
        try {
            String name = System.currentTimeMillis() + "-" + UUID.randomUUID();
            Files.createSymbolicLink(Files.createDirectories(linkDirectory).resolve(name), directory.root());
        } catch (IOException e) {
            LOGGER.warn("a later cluster may be given the ports of this one while it is stopped: {}", e.toString());
        }
    }

    /** Returns about {@code maxPortCount} ports at most, of the newest clusters. Removes the links of deleted ones. */
    Set<Integer> collectPorts(int maxPortCount) throws IOException {
        Set<Integer> ports = new HashSet<>();
        if (!Files.isWritable(linkDirectory)) {
            return ports;
        }
        try (Stream<Path> links = Files.list(linkDirectory)) {
            for (Path link : links.filter(Files::isSymbolicLink)
                    .sorted(Comparator.reverseOrder())
                    .toList()) {
                if (!Files.exists(link)) {
                    Files.deleteIfExists(link);
                } else if (ports.size() < maxPortCount) {
                    readAddresses(link)
                            .forEach(node -> ports.addAll(List.of(node.port(), node.raftPort(), node.metricsPort())));
                }
            }
        }
        return ports;
    }

    private static List<CoordinatorAddress> readAddresses(Path link) {
        try {
            return new ClusterDirectory(link).readConfig().listNodes();
        } catch (InputException e) {
            // No node can start from that directory.
            return List.of();
        }
    }
}
