package org.ldfi.cluster.launch;

import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.ldfi.cluster.client.CoordinatorChannels;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.CoordinatorAddress;
import org.ldfi.cluster.config.PidFile;
import org.ldfi.model.InputException;

/** Starts the nodes of a cluster directory on this machine. */
public final class Launcher {
    static final String MAIN_CLASS = "org.ldfi.cli.Main";
    private static final String CLASS_ARCHIVE_OPTION = "-XX:SharedArchiveFile=";
    private static final long POLL_INTERVAL_MS = 100;
    private static final int LOG_TAIL_LINE_COUNT = 5;

    private final ClusterDirectory directory;
    private final ClusterConfig config;
    private final Options options;
    private final Map<String, Long> startedPids = new LinkedHashMap<>();

    /** The JVM options follow the computed ones, and so override them. */
    public record Options(
            JvmSizing sizing,
            List<String> coordinatorJvmOptions,
            List<String> workerJvmOptions,
            List<String> coordinatorArguments,
            boolean hasHistory) {}

    public Launcher(ClusterDirectory directory, Options options) {
        this.directory = directory;
        this.config = directory.readConfig();
        this.options = options;
    }

    /** Returns the coordinators and standbys whose host is this machine. */
    public static List<String> listLocalCoordinators(ClusterConfig config) {
        return config.listNodes().stream()
                .filter(address -> Addresses.canBind(address.host(), 0))
                .map(CoordinatorAddress::name)
                .toList();
    }

    /** Starts each local node that is not running, and returns how many it started. */
    public int startMissingNodes() throws IOException {
        for (String name : listLocalCoordinators(config)) {
            if (needsStart(name)) {
                List<String> command = new ArrayList<>();
                addJava(command, options.sizing().listCoordinatorOptions(), options.coordinatorJvmOptions());
                command.addAll(List.of("coordinator", "--dir", directory.root().toString(), "--name", name));
                command.addAll(options.coordinatorArguments());
                startedPids.putAll(ProcessGroup.start(directory, Map.of(name, command)));
            }
        }
        Map<String, List<String>> workerCommands = new LinkedHashMap<>();
        for (String name : config.listWorkerNames()) {
            if (needsStart(name)) {
                workerCommands.put(name, createWorkerCommand(name));
            }
        }
        startedPids.putAll(ProcessGroup.start(directory, workerCommands));
        return startedPids.size();
    }

    private List<String> createWorkerCommand(String name) {
        List<String> command = new ArrayList<>();
        if (config.workerCount() * config.workerSlots() > Runtime.getRuntime().availableProcessors()) {
            // Busy workers must not delay the coordinators' heartbeats.
            command.addAll(List.of("nice", "-n", "10"));
        }
        addJava(command, options.sizing().listWorkerOptions(config.workerSlots()), options.workerJvmOptions());
        command.addAll(List.of("worker", "--dir", directory.root().toString(), "--name", name));
        if (options.hasHistory()) {
            command.addAll(List.of("--history", directory.getHistoryFile(name).toString()));
        }
        return command;
    }

    private static void addJava(List<String> command, List<String> sizingOptions, List<String> userOptions) {
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        // The nodes share the pages of this process's class archive.
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option -> option.startsWith(CLASS_ARCHIVE_OPTION))
                .map(option -> Path.of(option.substring(CLASS_ARCHIVE_OPTION.length())))
                .forEach(archive -> command.add(CLASS_ARCHIVE_OPTION + archive.toAbsolutePath()));
        command.addAll(sizingOptions);
        command.addAll(userOptions);
        String classPath = Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
        command.addAll(List.of("-cp", classPath, MAIN_CLASS));
    }

    private boolean needsStart(String name) {
        return !startedPids.containsKey(name) && !isRunning(name);
    }

    private boolean isRunning(String name) {
        return new PidFile(directory, name).findPid().isPresent();
    }

    /** Returns the first report that {@link #isReady} accepts, or the last one before {@code timeout}. */
    public ClusterReport awaitReady(CoordinatorChannels channels, Duration timeout)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            List<String> exitedNames = listExitedNames();
            ClusterReport report = ClusterInspector.inspectCluster(directory, channels);
            for (String name : exitedNames) {
                if (!report.isRetired(name)) {
                    Path logFile = directory.getLogFile(name);
                    throw new InputException(
                            name + " exited; " + logFile + " ends with:\n" + readLogTail(logFile, LOG_TAIL_LINE_COUNT));
                }
            }
            if (isReady(report) || System.nanoTime() > deadlineNanos) {
                return report;
            }
            Thread.sleep(POLL_INTERVAL_MS);
            // A node that was killed just before this command may still have held its pid file.
            startMissingNodes();
        }
    }

    /** A cluster that needs workers from elsewhere is ready without them, although it is degraded. */
    public boolean isReady(ClusterReport report) {
        Set<String> readyNames = report.nodes().stream()
                .filter(node -> node.state().equals("live") || node.state().equals("retired"))
                .map(ClusterReport.Node::name)
                .collect(Collectors.toSet());
        boolean areStandbysRunning = report.nodes().stream()
                .noneMatch(node ->
                        startedPids.containsKey(node.name()) && node.state().equals("unreachable"));
        return areStandbysRunning
                && readyNames.containsAll(config.listWorkerNames())
                && (config.minWorkers() <= config.workerCount() ? report.isHealthy() : report.areCoordinatorsActive());
    }

    private List<String> listExitedNames() {
        return startedPids.entrySet().stream()
                .filter(started -> ProcessHandle.of(started.getValue()).isEmpty() && !isRunning(started.getKey()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the last {@code lineCount} lines of {@code logFile}. */
    public static String readLogTail(Path logFile, int lineCount) throws IOException {
        List<String> lines = new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8)
                .lines()
                .toList();
        return String.join("\n", lines.subList(Math.max(0, lines.size() - lineCount), lines.size()));
    }
}
