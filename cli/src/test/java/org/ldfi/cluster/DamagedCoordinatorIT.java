package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.ldfi.cli.CommandResult.runLdfi;
import static org.ldfi.cluster.TestCluster.TIMEOUT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.cluster.launch.ClusterReport;
import org.ldfi.files.SyncedFiles;

/** Damages one coordinator's data directory, and then reads everything that was acknowledged from that coordinator. */
class DamagedCoordinatorIT {
    private static final List<String> EXPORTED_NAMES =
            List.of("experiments.jsonl", "failing-sets.jsonl", "lineage.bin");

    /** Its size has no common factor with the number of moments, so consecutive seeds cover every combination. */
    private static final List<String> FILE_PATTERNS = List.of(
            "header",
            "log_inprogress_\\d+",
            ".*\\.blob",
            "snapshot[._\\d]+",
            "raft-meta(\\.conf)?",
            "log_\\d+-\\d+",
            ".*\\.md5",
            "commit");

    private enum Moment {
        AFTER_KILL,
        WHILE_RUNNING,
        AFTER_STOP
    }

    @TempDir
    Path directory;

    private TestCluster cluster;
    private InProcessNodes nodes;
    private List<String> names;
    private final List<String> acknowledgedKeys = new ArrayList<>();

    @AfterEach
    void stopNodes() {
        nodes.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aBitFlipIsRepairedOrWithoutAPeerRefused(int coordinatorCount) throws IOException {
        startCluster(coordinatorCount);
        for (int seed : BitFlips.listSeeds(3)) {
            try {
                runCase(seed);
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed + ": " + cluster.getReport(), e);
            }
        }
    }

    @Test
    void aDamagedOrDeletedArchiveOfTheLeaderBreaksNothingEvenWhileAFollowerIsDown() throws IOException {
        startCluster(3);
        String leader = cluster.awaitLeader();
        nodes.stopNode(findOther(leader));

        for (Path blob :
                listFiles(cluster.getDirectory().getDataDirectory(leader).resolve("archive"))) {
            BitFlips.flipBit(blob, new SplittableRandom(0));
        }
        assertNothingIsLost();

        SyncedFiles.deleteTree(
                cluster.getDirectory().getDataDirectory(cluster.awaitLeader()).resolve("archive"));

        assertNothingIsLost();
    }

    private void startCluster(int coordinatorCount) {
        cluster = new TestCluster(directory.resolve("cluster"));
        cluster.runClusterCommand(
                        "init",
                        "--coordinators",
                        coordinatorCount,
                        "--standbys",
                        0,
                        "--workers",
                        1,
                        "--snapshot-threshold",
                        8192)
                .assertExitCode(0);
        nodes = new InProcessNodes(cluster.getDirectory());
        names = cluster.getDirectory().readConfig().listCoordinatorNames();
        names.forEach(nodes::startNode);
        nodes.startNode("worker-0");
        cluster.awaitReport(ClusterReport::isHealthy);
        runLdfi(
                        "run",
                        "examples/example.yaml",
                        "--cluster",
                        cluster.getRoot(),
                        "--output",
                        directory.resolve("expected"))
                .assertExitCode(1);
        nodes.stopNode("worker-0");
        acknowledgedKeys.addAll(Submissions.listKeys(cluster));
    }

    private void runCase(int seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        String pattern = FILE_PATTERNS.get(seed % FILE_PATTERNS.size());
        Moment moment = Moment.values()[seed % Moment.values().length];
        boolean isLeader = names.size() == 1 || random.nextBoolean();
        String victim = isLeader ? cluster.awaitLeader() : findOther(cluster.awaitLeader());
        Path dataDirectory = cluster.getDirectory().getDataDirectory(victim);
        Path intact = directory.resolve("intact");
        for (int round = 0; round == 0 || findFile(intact, pattern, random).isEmpty(); round++) {
            acknowledgedKeys.addAll(Submissions.submitAll(cluster, seed + "-" + round + "-", 1 + random.nextInt(3)));
            await().atMost(TIMEOUT).ignoreExceptions().until(() -> copyWhileUnchanged(dataDirectory, intact));
        }
        if (moment != Moment.WHILE_RUNNING) {
            nodes.stopNode(victim);
        }
        // The copy of an idle coordinator's directory is what a kill would have left.
        if (moment == Moment.AFTER_KILL
                || findFile(dataDirectory, pattern, random).isEmpty()) {
            replaceTree(intact, dataDirectory);
        }
        BitFlips.flipBit(findFile(dataDirectory, pattern, random).orElseThrow(), random);
        if (moment == Moment.WHILE_RUNNING) {
            assertNothingIsLost();
            nodes.stopNode(victim);
        }
        nodes.startNode(victim);
        ClusterReport report =
                cluster.awaitReport(state -> state.areCoordinatorsActive() || (names.size() == 1 && isRefused(state)));
        if (isRefused(report)) {
            nodes.stopNode(victim);
            replaceTree(intact, dataDirectory);
            nodes.startNode(victim);
        }
        makeLeader(victim);
        assertNothingIsLost();
        System.out.printf(
                "bit flip %d: %s of %d, %s, %s: %s%n",
                seed,
                isLeader ? "leader" : "follower",
                names.size(),
                moment,
                pattern,
                isRefused(report) ? "refused" : "repaired");
    }

    private static boolean isRefused(ClusterReport report) {
        return report.term() == null
                && report.blockers().stream()
                        .anyMatch(problem -> problem.reason().contains("no coordinator has an undamaged log"));
    }

    private void makeLeader(String name) {
        while (true) {
            cluster.awaitReport(ClusterReport::areCoordinatorsActive);
            String leader = cluster.awaitLeader();
            if (leader.equals(name)) {
                return;
            }
            nodes.stopNode(leader);
            nodes.startNode(leader);
        }
    }

    private void assertNothingIsLost() throws IOException {
        Path output = directory.resolve("output");
        Path backup = directory.resolve("backup");
        SyncedFiles.deleteTree(output);
        Files.deleteIfExists(backup);
        cluster.runClusterCommand("backup", backup).assertExitCode(0);
        runLdfi("export", 1, "--cluster", cluster.getRoot(), "--output", output).assertExitCode(1);
        for (String name : EXPORTED_NAMES) {
            assertThat(output.resolve(name))
                    .hasSameBinaryContentAs(directory.resolve("expected").resolve(name));
        }
        assertThat(Submissions.listKeys(cluster)).isEqualTo(acknowledgedKeys);
    }

    private String findOther(String name) {
        return names.get((names.indexOf(name) + 1) % names.size());
    }

    /** Returns whether the copy is consistent; a snapshot may be written in the background meanwhile. */
    private static boolean copyWhileUnchanged(Path source, Path destination) throws IOException {
        Map<Path, FileTime> before = readModificationTimes(source);
        replaceTree(source, destination);
        return before.equals(readModificationTimes(source))
                && before.keySet().stream().noneMatch(path -> path.toString().endsWith(SyncedFiles.TEMPORARY_SUFFIX));
    }

    private static Map<Path, FileTime> readModificationTimes(Path root) throws IOException {
        Map<Path, FileTime> times = new HashMap<>();
        for (Path file : listFiles(root)) {
            times.put(file, Files.getLastModifiedTime(file));
        }
        return times;
    }

    private static void replaceTree(Path source, Path destination) throws IOException {
        SyncedFiles.deleteTree(destination);
        TestCluster.copyTree(source, destination);
    }

    private static Optional<Path> findFile(Path root, String pattern, SplittableRandom random) throws IOException {
        List<Path> files = listFiles(root).stream()
                .filter(path -> !path.toString().contains("superseded-")
                        && path.getFileName().toString().matches(pattern))
                .toList();
        return files.isEmpty() ? Optional.empty() : Optional.of(files.get(random.nextInt(files.size())));
    }

    private static List<Path> listFiles(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        }
    }
}
