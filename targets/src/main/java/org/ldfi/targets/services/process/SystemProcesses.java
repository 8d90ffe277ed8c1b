package org.ldfi.targets.services.process;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.files.SyncedFiles;
import org.ldfi.model.InputException;
import org.ldfi.targets.external.ProcessTree;
import org.ldfi.targets.external.ShellCommand;
import org.ldfi.targets.external.Watchdogs;
import org.ldfi.targets.services.config.ServicesFile;
import org.ldfi.targets.services.process.Deployment.Instance;
import org.ldfi.targets.state.OutsideFiles;
import org.ldfi.targets.state.Overlay;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The processes of one copy of the system, with their logs and their scratch directory. Thread-safe. */
final class SystemProcesses implements ServiceProcesses {
    private static final Logger LOGGER = LoggerFactory.getLogger(SystemProcesses.class);

    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);
    private static final long PROBE_INTERVAL_MS = 10;
    private static final int MAX_LOG_LINE_COUNT = 5;
    private static final int MAX_LOG_COUNT = 8;
    private static final String SYSTEM_LABEL = "start";
    private static final String ABANDONED_STOP_MESSAGE =
            "--max-duration has ended, so the command of 'stop' finishes in the background";

    private final ServicesFile file;
    private final Deployment deployment;
    private final Path revocationFile;
    private final OutsideFiles outsideFiles;
    private final LongSupplier stopTimeoutMs;
    private final ReadinessCheck readiness;
    private final Path directory = Files.createTempDirectory("ldfi-services-");

    /** The logs are not masked, so they must not outlast a killed JVM. */
    private final Process deletionWatchdog = Watchdogs.deleteAfterKill(directory);

    private final Path scratchDirectory = Files.createDirectory(directory.resolve("scratch"));
    private final Map<String, LoggedProcess> processesByLabel = new ConcurrentSkipListMap<>();
    /** The instances that have listened since their start. */
    private final Map<String, Instance> serversByLabel = new ConcurrentHashMap<>();

    private final CallerProcesses callers;

    /** The namespace of all commands until the whole system stops, or null. */
    private volatile @Nullable Overlay overlay;

    /** Set while the {@code stop} command has yet to run. */
    private @Nullable PendingStop pendingStop;

    /** Completes when the latest {@code stop} command has ended, and its overlay with it. */
    private CompletableFuture<Void> stopCommandEnd = CompletableFuture.completedFuture(null);

    /** Set if a {@code stop} command has been left running. It would end the services of a new start. */
    private volatile boolean hasAbandonedStop;

    private volatile boolean isClosed;

    SystemProcesses(
            ServicesFile file,
            Deployment deployment,
            HttpClient client,
            Path revocationFile,
            OutsideFiles outsideFiles,
            LongSupplier stopTimeoutMs)
            throws IOException {
        this.stopTimeoutMs = stopTimeoutMs;
        this.revocationFile = revocationFile;
        this.outsideFiles = outsideFiles;
        this.file = file;
        this.deployment = deployment;
        this.callers = new CallerProcesses(deployment.instances().stream()
                .collect(Collectors.toMap(
                        Instance::name, instance -> instance.upstream().getPort())));
        this.readiness = new ReadinessCheck(client, file.timing().startTimeout());
    }

    @Override
    public Path getScratchDirectory() {
        return scratchDirectory;
    }

    @Override
    public Overlay createOverlay(Overlay.Layout layout) throws Overlay.UnavailableException {
        return Overlay.create(layout, directory);
    }

    @Override
    public synchronized void enterOverlay(Overlay newOverlay) throws IOException, InterruptedException {
        try {
            stopSystem();
            newOverlay.attachLayers();
            overlay = newOverlay;
        } finally {
            if (overlay == null) {
                newOverlay.close();
            }
        }
    }

    @Override
    public boolean hasOverlay() {
        return overlay != null;
    }

    /** Returns the path of a temporary file outside the scratch directory. */
    private Path resolveFile(String name) {
        return directory.resolve(name);
    }

    @Override
    public void startInstances(List<Instance> instances, boolean isWholeSystem, Consumer<Instance> onListening)
            throws IOException, InterruptedException {
        for (Instance instance : instances) {
            if (instance.service().start() != null && ReadinessCheck.acceptsConnections(instance)) {
                throw new InputException(file.sourceName() + ": cannot start " + instance.name()
                        + ", because another process listens on " + instance.getUpstreamUrl()
                        + "; stop that process, or choose another port");
            }
        }
        outsideFiles.beginStart();
        try {
            if (isWholeSystem) {
                startProcess(SYSTEM_LABEL, file.commands().start(), Map.of());
            }
            for (Instance instance : instances) {
                startProcess(
                        instance.name(),
                        instance.service().start(),
                        Map.of(
                                "PORT",
                                Integer.toString(instance.upstream().getPort()),
                                "LDFI_INSTANCE",
                                instance.name()));
            }
            awaitReadiness(instances, onListening.andThen(instance -> serversByLabel.put(instance.name(), instance)));
        } finally {
            outsideFiles.endStart();
        }
        if (file.buildId() != null) {
            readBuildId();
        }
    }

    private void awaitReadiness(List<Instance> instances, Consumer<Instance> onListening)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        Duration timeout = file.timing().startTimeout();
        List<Instance> waiting = new ArrayList<>(instances);
        while (true) {
            Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
            String firstObstacle = null;
            for (Instance instance : List.copyOf(waiting)) {
                String obstacle = readiness.findObstacle(instance, elapsed, onListening);
                firstObstacle = firstObstacle == null ? obstacle : firstObstacle;
                if (obstacle == null) {
                    waiting.remove(instance);
                }
            }
            if (waiting.isEmpty()) {
                return;
            }
            String failure = findProcessFailure();
            if (failure != null) {
                throw new InputException(file.sourceName() + ": " + failure);
            }
            if (isClosed || elapsed.compareTo(timeout) > 0) {
                throw new InputException(
                        file.sourceName() + ": " + waiting.get(0).name() + " was not ready at "
                                + waiting.get(0).getUpstreamUrl() + " within " + timeout.toMillis()
                                + " ms; " + firstObstacle + ", or raise start_timeout_ms" + describeLogs());
            }
            Thread.sleep(Math.max(PROBE_INTERVAL_MS, elapsed.toMillis() / 50));
        }
    }

    @Override
    public boolean isRunning(Instance instance) {
        LoggedProcess process = processesByLabel.get(instance.name());
        return process != null && process.tree().getProcess().isAlive();
    }

    @Override
    public List<Instance> findListeningInstances(List<Instance> instances) {
        return instances.stream().filter(ReadinessCheck::acceptsConnections).toList();
    }

    @Override
    public void awaitClosedPorts(List<Instance> instances) throws IOException, InterruptedException {
        if (hasAbandonedStop) {
            throw new IOException(ABANDONED_STOP_MESSAGE);
        }
        List<Instance> listening = awaitClosedPortsOrTimeout(instances.stream()
                .filter(instance -> instance.service().start() != null
                        || !instance.service().isStateless())
                .toList());
        if (!listening.isEmpty()) {
            throw new InputException(
                    file.sourceName() + ": cannot restart " + listening.get(0).name()
                            + ", which still listens on " + listening.get(0).getUpstreamUrl()
                            + " after it was stopped; keep its 'start' command in the foreground, give a 'stop' command"
                            + " that ends it, or declare it 'stateless: true'");
        }
    }

    @Override
    public List<Instance> stopEarlierSystem(List<Instance> instances) throws IOException, InterruptedException {
        try {
            runCommand("stop", file.commands().stop());
        } catch (InputException e) {
            // The command may fail because nothing of its own is running.
            LOGGER.debug("{}", e.getMessage());
        }
        return awaitClosedPortsOrTimeout(instances);
    }

    /** Returns the {@code instances} that still listen after {@link #STOP_TIMEOUT}. */
    private List<Instance> awaitClosedPortsOrTimeout(List<Instance> instances) throws InterruptedException {
        long startNanos = System.nanoTime();
        List<Instance> listening = findListeningInstances(instances);
        while (!listening.isEmpty() && System.nanoTime() - startNanos < STOP_TIMEOUT.toNanos()) {
            Thread.sleep(PROBE_INTERVAL_MS);
            listening = findListeningInstances(listening);
        }
        return listening;
    }

    @Override
    public synchronized void killInstances(Collection<Instance> instances) throws IOException {
        for (Instance instance : instances) {
            List<ProcessHandle> handles = Stream.ofNullable(processesByLabel.get(instance.name()))
                    .flatMap(LoggedProcess::streamHandles)
                    .toList();
            // A command such as 'docker run' must live to pass a signal on to the server.
            if (!ReadinessCheck.acceptsConnections(instance)
                    || OutsideResources.isListening(handles, instance.upstream().getPort())) {
                handles.forEach(ProcessHandle::destroyForcibly);
            }
        }
    }

    @Override
    public void repeatFinishedStart() throws IOException, InterruptedException {
        LoggedProcess process = processesByLabel.get(SYSTEM_LABEL);
        if (process != null && !process.tree().getProcess().isAlive()) {
            runCommand("repeated start", file.commands().start());
        }
    }

    @Override
    public synchronized void stopInstances(Collection<Instance> instances) {
        stopProcesses(instances.stream().map(Instance::name).toList());
    }

    @Override
    public synchronized void stopSystem() throws IOException, InterruptedException {
        if (!isClosed) {
            stopAndClearSystem();
        }
    }

    private void stopAndClearSystem() throws IOException, InterruptedException {
        try {
            if (pendingStop != null) {
                runStopCommand(pendingStop);
            }
        } finally {
            pendingStop = null;
            stopProcesses(List.copyOf(processesByLabel.keySet()));
            if (overlay != null) {
                stopCommandEnd = stopCommandEnd.thenRun(overlay::close);
            }
            overlay = null;
            if (!hasAbandonedStop) {
                SyncedFiles.deleteTree(scratchDirectory);
                Files.createDirectory(scratchDirectory);
            }
        }
    }

    /**
     * An interrupt takes effect only after the command has ended, since a killed one leaves services running. After {@link #stopTimeoutMs}
     * the command goes on, and {@code stop} repeats it if this process ends first.
     */
    private void runStopCommand(PendingStop stop) throws IOException, InterruptedException {
        FutureTask<String> task = new FutureTask<>(() -> {
            try (stop) {
                return runCommand("stop", file.commands().stop());
            }
        });
        stopCommandEnd = startInParallel(Stream.of(task));
        stopCommandEnd
                .copy()
                .completeOnTimeout(null, stopTimeoutMs.getAsLong(), TimeUnit.MILLISECONDS)
                .join();
        if (!task.isDone()) {
            hasAbandonedStop = true;
            LOGGER.warn(ABANDONED_STOP_MESSAGE);
            return;
        }
        try {
            task.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException cause) {
                throw cause;
            }
            throw new IOException(e.getCause());
        }
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
    }

    @Override
    public String runCommand(String label, @Nullable ShellCommand command) throws IOException, InterruptedException {
        if (command != null) {
            try (LoggedProcess process = LoggedProcess.start(label, createBuilder(command, Map.of()), directory)) {
                awaitSuccess(process);
                return process.readLogEnd();
            }
        }
        return "";
    }

    private void awaitSuccess(LoggedProcess process) throws IOException, InterruptedException {
        if (process.awaitExit(file.timing().startTimeout()).orElse(-1) != 0) {
            throw new InputException(file.sourceName() + ": " + process.describeFailure());
        }
    }

    @Override
    public CheckOutput runCheck(ShellCommand command, Map<String, String> variables, byte[] input, Duration timeout)
            throws IOException, InterruptedException {
        String fileName = UUID.randomUUID().toString();
        Path inputFile = Files.write(resolveFile(fileName + ".body"), input);
        try (LoggedProcess check = LoggedProcess.start(
                "expect", createBuilder(command, variables).redirectInput(inputFile.toFile()), directory)) {
            return new CheckOutput(check.awaitExit(timeout).orElse(-1), check.readRedactedLogEnd());
        } finally {
            Files.deleteIfExists(inputFile);
        }
    }

    @Override
    public synchronized String readBuildId() throws IOException, InterruptedException {
        String buildId = runBuildIdCommand();
        file.buildWatch().recordId("build_id", buildId);
        return buildId;
    }

    private String runBuildIdCommand() throws IOException, InterruptedException {
        String output = "";
        byte[] wholeOutput = {};
        ShellCommand command = file.buildId();
        if (command != null) {
            try (LoggedProcess process = LoggedProcess.start("build_id", createBuilder(command, Map.of()), directory)) {
                awaitSuccess(process);
                output = process.readLogEnd();
                wholeOutput = process.readLog();
            }
        }
        if (output.isEmpty()) {
            throw new InputException(
                    file.sourceName() + ": 'build_id' printed nothing; make it print a commit or an image id");
        }
        // A shortened or masked output does not identify the build.
        return output.equals(new String(wholeOutput, StandardCharsets.UTF_8).strip())
                ? output.replace('\n', ' ')
                : UUID.nameUUIDFromBytes(wholeOutput).toString();
    }

    @Override
    public synchronized @Nullable String findBuildIdBeforeStart() throws IOException, InterruptedException {
        try {
            return file.buildId() == null ? null : runBuildIdCommand();
        } catch (InputException e) {
            return null;
        }
    }

    @Override
    public @Nullable String findProcessFailure() throws IOException {
        for (LoggedProcess process : processesByLabel.values()) {
            // A command that has left a daemon in its place also exits with 0, but its port stays open.
            Instance server = serversByLabel.get(process.label());
            if (process.hasFailed()
                    || (server != null && !isRunning(server) && !ReadinessCheck.acceptsConnections(server))) {
                return process.describeFailure();
            }
        }
        return null;
    }

    @Override
    public String describeLogs() throws IOException {
        StringBuilder text = new StringBuilder();
        int logCount = 0;
        for (LoggedProcess process : processesByLabel.values()) {
            List<String> lines = process.readRedactedLogEnd().lines().toList();
            if (!lines.isEmpty() && logCount++ < MAX_LOG_COUNT) {
                lines.subList(Math.max(0, lines.size() - MAX_LOG_LINE_COUNT), lines.size())
                        .forEach(line -> text.append("\n  " + process.label() + " | " + line));
            }
        }
        return text.isEmpty() ? "" : "\nThe last log lines:" + text;
    }

    @Override
    public long measureMemoryBytes() {
        return processesByLabel.values().stream()
                .mapToLong(LoggedProcess::measureMemoryBytes)
                .sum();
    }

    @Override
    public @Nullable Boolean isCaller(String instance, int callerPort, int proxyPort) {
        return callers.isCaller(instance, callerPort, proxyPort, processesByLabel);
    }

    @Override
    public String findCaller(int callerPort, int proxyPort) {
        return callers.findCaller(callerPort, proxyPort, processesByLabel);
    }

    @Override
    public Set<String> findOutsideResources() throws IOException {
        return OutsideResources.findResources(
                processesByLabel.values().stream()
                        .flatMap(LoggedProcess::streamHandles)
                        .toList(),
                deployment.instances().stream()
                        .flatMap(instance -> Stream.of(
                                instance.address().getPort(),
                                instance.upstream().getPort()))
                        .collect(Collectors.toSet()),
                directory);
    }

    private ProcessBuilder createBuilder(ShellCommand command, Map<String, String> variables) {
        Map<String, String> environment = new HashMap<>(deployment.environment());
        environment.put("LDFI_SCRATCH_DIRECTORY", scratchDirectory.toString());
        environment.putAll(variables);
        ProcessBuilder builder = command.createBuilder(environment);
        ProcessTree.setRevocationFile(builder, revocationFile);
        Optional.ofNullable(overlay).ifPresent(namespace -> namespace.wrapCommand(builder));
        return builder.redirectInput(new File("/dev/null"));
    }

    private synchronized void startProcess(String label, @Nullable ShellCommand command, Map<String, String> variables)
            throws IOException {
        ShellCommand stopCommand = file.commands().stop();
        if (pendingStop == null && stopCommand != null && !isClosed) {
            ProcessBuilder builder = createBuilder(stopCommand, Map.of()).redirectInput(ProcessBuilder.Redirect.PIPE);
            // The command may read a file that a start has written in the overlay.
            Optional.ofNullable(overlay).ifPresent(namespace -> namespace.retainFor(builder));
            pendingStop = new PendingStop(file, builder);
            pendingStop.deferDeletion(directory);
        }
        if (command != null && !isClosed) {
            processesByLabel.put(label, LoggedProcess.start(label, createBuilder(command, variables), directory));
        }
    }

    private void stopProcesses(List<String> labels) {
        labels.forEach(serversByLabel::remove);
        closeInParallel(labels.stream()
                .map(processesByLabel::remove)
                .filter(Objects::nonNull)
                .map(process -> process::close));
    }

    /** Each closer gets a thread, so that all share their scans of the process table and their waits. */
    static void closeInParallel(Stream<Runnable> closers) {
        startInParallel(closers).join();
    }

    private static CompletableFuture<Void> startInParallel(Stream<Runnable> closers) {
        return CompletableFuture.allOf(closers.map(
                        closer -> CompletableFuture.runAsync(closer, task -> new Thread(task, "stop-process").start()))
                .toArray(CompletableFuture[]::new));
    }

    @Override
    public synchronized void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        boolean wasInterrupted = Thread.interrupted();
        try {
            stopAndClearSystem();
        } catch (IOException | UncheckedIOException | InputException e) {
            LOGGER.warn("{}", e.getMessage());
        } catch (InterruptedException e) {
            wasInterrupted = true;
        }
        // An abandoned stop command may read the scratch directory, so the watchdog deletes it afterwards.
        if (!hasAbandonedStop) {
            try {
                SyncedFiles.deleteTree(directory);
            } catch (IOException | UncheckedIOException e) {
                LOGGER.warn("cannot delete {}: {}", directory, e.toString());
            }
            Watchdogs.stopWatchdog(deletionWatchdog);
        }
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
