package org.ldfi.targets.services.process;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.targets.services.config.ServicesFile;
import org.ldfi.targets.services.config.ServicesFile.ProxyRules;
import org.ldfi.targets.services.config.ServicesFile.TlsFiles;
import org.ldfi.targets.services.naming.CallNames;
import org.ldfi.targets.services.naming.ServiceNaming;
import org.ldfi.targets.services.process.Deployment.Instance;
import org.ldfi.targets.services.proxy.Proxies;
import org.ldfi.targets.services.proxy.Route;
import org.ldfi.targets.services.proxy.Run;
import org.ldfi.targets.services.proxy.RunRegistry;
import org.ldfi.targets.services.proxy.TlsIdentity;
import org.ldfi.targets.state.OutsideFiles;
import org.ldfi.targets.state.Overlay;
import org.ldfi.targets.time.TimeSource;

/**
 * One copy of the system under test: its ports, proxies and processes. Instances restart on the same ports. Only the
 * holder of an exclusive lease may start or restart them.
 */
public final class Sandbox implements AutoCloseable {
    private final ServicesFile file;
    private final CallNames names;
    private final OutsideFiles outsideFiles;
    private final PortReservations ports;
    private final TimeSource time;
    private final RunRegistry registry;
    private final Proxies proxies;
    private final IdleWatch idleWatch;
    private final SandboxTimes times = new SandboxTimes();
    private final ResetState resets = new ResetState();
    /** The runs whose hung connections may still be open. */
    private final Queue<Run> hungRuns = new ConcurrentLinkedQueue<>();

    private final Queue<String> unreportedExits = new ConcurrentLinkedQueue<>();
    private final Deployment deployment;

    /** Held while the system's own {@code start} command may have services running. */
    private final MachineLock startLock;

    private volatile boolean holdsStartLock;
    private final ServiceProcesses processes;

    private final AtomicBoolean hasStarted = new AtomicBoolean();
    private final AtomicBoolean isClosed = new AtomicBoolean();

    private boolean hasProxies;
    private boolean needsPrepare;
    private volatile boolean isHealthy;
    private volatile boolean isUnused;
    /** Whether the latest start has succeeded, and no failure of a process has been reported since. */
    private volatile boolean isWatchingExits;

    private volatile int startGeneration;
    private volatile long readyNanos;

    /** Reserves the ports. {@code needsPrepare} says whether the first start must run the {@code prepare} command. */
    Sandbox(
            ServicesFile file,
            CallNames names,
            OutsideFiles outsideFiles,
            ServiceHost host,
            Path revocationFile,
            boolean needsPrepare)
            throws IOException {
        this(file, names, outsideFiles, host, revocationFile, needsPrepare, new PortReservations(), null);
    }

    private Sandbox(
            ServicesFile file,
            CallNames names,
            OutsideFiles outsideFiles,
            ServiceHost host,
            Path revocationFile,
            boolean needsPrepare,
            PortReservations ports,
            @Nullable Deployment reservedDeployment)
            throws IOException {
        this.time = host.getTime();
        this.registry = new RunRegistry(time);
        this.proxies = host.createProxies(registry);
        this.idleWatch = new IdleWatch(registry);
        this.ports = ports;
        this.file = file;
        this.names = names;
        this.outsideFiles = outsideFiles;
        this.startLock = new MachineLock(file, "start");
        this.needsPrepare = needsPrepare;
        try {
            this.deployment = reservedDeployment == null ? Deployment.create(file, ports) : reservedDeployment;
            this.processes = host.createProcesses(file, deployment, revocationFile, outsideFiles);
            registry.setCallerLookup(processes);
        } catch (IOException | RuntimeException e) {
            proxies.close();
            ports.close();
            throw e;
        }
    }

    /**
     * Starts every process anew, with an empty scratch directory, and returns the instances that this restarts.
     *
     * @throws InputException if a command fails, or an instance is not ready in time
     */
    public Set<String> restartSystem() throws IOException, InterruptedException {
        if (isUnused && isHealthy()) {
            return collectNames(listRestartableInstances());
        }
        recordUnreportedExit();
        if (outsideFiles.isHiddenAtEveryStart()) {
            if (!outsideFiles.hasStarted()) {
                // An overlay would discard what the first start builds.
                isHealthy = false;
                startSystem();
            }
            restartInOverlay(outsideFiles.findStatePaths());
        } else {
            isHealthy = false;
            if (hasProxies) {
                processes.stopSystem();
            }
            startSystem();
        }
        return collectNames(listRestartableInstances());
    }

    /** As {@link #restartSystem}, in a new overlay that hides {@code hiddenPaths}. If there can be none, the system keeps running. */
    public Overlay restartInOverlay(Set<Path> hiddenPaths) throws IOException, InterruptedException {
        Overlay overlay = processes.createOverlay(outsideFiles.createLayout(hiddenPaths));
        recordUnreportedExit();
        isHealthy = false;
        processes.enterOverlay(overlay);
        // The command may have created a hidden file.
        needsPrepare |= !hiddenPaths.stream().allMatch(outsideFiles::isNew);
        startSystem();
        return overlay;
    }

    private void startSystem() throws IOException, InterruptedException {
        PendingStop.awaitEarlierStops(file);
        startGeneration = file.buildWatch().beginStart();
        if (hasProxies) {
            processes.awaitClosedPorts(listRestartableInstances());
        }
        if (needsPrepare) {
            long startTimeMs = System.currentTimeMillis();
            processes.runCommand("prepare", file.commands().prepare());
            file.buildWatch().recordBuildOutput(startTimeMs);
            needsPrepare = !readScratch().isEmpty();
        }
        String earlierBuildId = hasProxies ? null : processes.findBuildIdBeforeStart();
        registry.recordSystemStart();
        if (!hasProxies) {
            startProxies();
            findExternalServices();
        }
        startInstances(deployment.instances(), true);
        if (earlierBuildId != null && !earlierBuildId.equals(processes.readBuildId())) {
            // The processes may be of either build.
            restartSystem();
        }
        readyNanos = time.getNanos();
        isUnused = true;
    }

    /**
     * Restarts the instances in {@code instanceNames}, and returns the instances that were restarted. That is the whole
     * system if state can be where no proxy sees it: in files, in a database or in a process without a proxy.
     */
    public Set<String> restartInstances(Set<String> instanceNames) throws IOException, InterruptedException {
        List<Instance> instances = deployment.instances().stream()
                .filter(instance -> instanceNames.contains(instance.name()))
                .toList();
        if (instances.isEmpty()) {
            return Set.of();
        }
        if (isUnused
                || processes.hasOverlay()
                || instances.stream().anyMatch(instance -> !processes.isRunning(instance))
                || file.services().stream()
                        .anyMatch(service -> service.isOpaque() && !service.isStateless() && file.canRestart(service))
                || !readScratch().isEmpty()) {
            return restartSystem();
        }
        restartAlone(instances, false);
        return collectNames(instances);
    }

    /**
     * Restarts {@code instances}, with {@code isCrash} without their shutdown. All other processes, and the scratch directory, stay as they are.
     *
     * @throws InputException if one of them does not start
     */
    public void restartAlone(List<Instance> instances, boolean isCrash) throws IOException, InterruptedException {
        recordUnreportedExit();
        isHealthy = false;
        instances.forEach(instance -> setListening(instance, false));
        if (isCrash) {
            processes.killInstances(instances);
        }
        processes.stopInstances(instances);
        processes.awaitClosedPorts(instances);
        startInstances(instances, false);
    }

    /** Describes a process that has failed, or returns null. The caller must judge that failure. */
    public @Nullable String reportProcessFailure() throws IOException {
        String failure = processes.findProcessFailure();
        if (failure != null) {
            isWatchingExits = false;
        }
        return failure;
    }

    /** Must precede each stop of processes, which erases their failures. */
    private void recordUnreportedExit() throws IOException {
        String failure = isWatchingExits && registry.hasServedFaults() ? processes.findProcessFailure() : null;
        isWatchingExits = false;
        if (failure != null) {
            unreportedExits.add(failure);
        }
    }

    /** Describes the processes that had failed after faults, unnoticed, at a stop or a restart since the last poll. */
    public List<String> pollUnreportedExits() {
        return Stream.generate(unreportedExits::poll)
                .takeWhile(Objects::nonNull)
                .toList();
    }

    /** Runs the {@code reset} command, unless fewer than {@code interval} requests have followed its latest execution. */
    public void runReset(int interval) throws IOException, InterruptedException {
        if (file.commands().reset() != null && resets.needsReset(interval)) {
            processes.runCommand("reset", file.commands().reset());
            resets.recordReset();
        }
    }

    public ResetState getResets() {
        return resets;
    }

    /** Applies {@link Run#keepHungConnections} to {@code run}, until {@link #closeHungConnections}. */
    public void keepHungConnections(Run run, boolean includesTcp) {
        run.keepHungConnections(includesTcp);
        hungRuns.add(run);
    }

    public void closeHungConnections() {
        Stream.generate(hungRuns::poll).takeWhile(Objects::nonNull).forEach(Run::closeHungConnections);
    }

    /** Returns whether {@code prepare} writes to the scratch directory, so that every start needs it again. */
    boolean needsPrepare() {
        return needsPrepare;
    }

    /** Requests a restart before the next run, because a process is down or a handler never ended. */
    public void markUnhealthy() {
        isHealthy = false;
    }

    /** Stops the processes until the next restart. The proxies keep their ports. */
    void stopServices() throws IOException, InterruptedException {
        recordUnreportedExit();
        isHealthy = false;
        processes.stopSystem();
    }

    public boolean isHealthy() {
        return isHealthy
                && startGeneration == file.buildWatch().getGeneration()
                && (processes.hasOverlay() || !outsideFiles.isHiddenAtEveryStart());
    }

    /** Returns whether any instance has started since the last poll. */
    public boolean pollStart() {
        return hasStarted.getAndSet(false);
    }

    /** Records the start of a run, and returns whether it is the first since the whole system started. */
    public boolean beginRun() {
        boolean isFirst = isUnused;
        isUnused = false;
        idleWatch.beginActivity();
        return isFirst;
    }

    public void endRun() {
        idleWatch.endActivity();
    }

    /** Forgets the calls and commands that have arrived between runs. */
    public void discardIdleMessages() {
        idleWatch.pollCalls();
        registry.pollIdleCommands();
    }

    /** Returns the calls without a trace context that have arrived between runs since the last poll. */
    public Set<String> pollIdleCalls() {
        return idleWatch.pollCalls();
    }

    /** Returns the time since the whole system became ready. */
    public Duration getAge() {
        return time.measureTimeSince(readyNanos);
    }

    /** Returns the URL for a step of the client. If {@code faults} crash its instance, that refuses only the calls of services. */
    public String getStepUrl(String service, FaultSet faults) throws IOException {
        Instance instance = deployment.getFirstInstance(service);
        return faults.contains(new Fault(FaultKind.CRASH, instance.name()))
                        || faults.contains(new Fault(FaultKind.OUTAGE, service))
                ? instance.formatUrl(proxies.getClientAddress(instance.name()))
                : instance.getUrl();
    }

    public TimeSource getTime() {
        return time;
    }

    public SandboxTimes getTimes() {
        return times;
    }

    public RunRegistry getRegistry() {
        return registry;
    }

    public Proxies getProxies() {
        return proxies;
    }

    public Deployment getDeployment() {
        return deployment;
    }

    public ServiceProcesses getProcesses() {
        return processes;
    }

    /** Returns an error about the set-up, which ends with the services' last log lines. */
    public InputException createSetupError(String cause, String remedy) throws IOException {
        return new InputException(file.sourceName() + ": " + cause + "; " + remedy + processes.describeLogs());
    }

    public List<Instance> listRestartableInstances() {
        return deployment.instances().stream()
                .filter(instance -> file.canRestart(instance.service()))
                .toList();
    }

    /** Records the services that listen before the first start, unless {@code stop} ends them: a killed ldfi leaves such services. */
    private void findExternalServices() throws IOException, InterruptedException {
        List<Instance> listening = processes.findListeningInstances(listRestartableInstances().stream()
                .filter(instance -> instance.service().start() == null)
                .toList());
        holdsStartLock = file.commands().start() != null && startLock.tryLock();
        if (!listening.isEmpty() && !holdsStartLock) {
            throw new InputException(file.sourceName() + ": another campaign on this machine is running "
                    + listening.get(0).name() + " at " + listening.get(0).getUpstreamUrl() + "; wait for its end");
        }
        if (!listening.isEmpty() && file.commands().stop() != null) {
            listening = processes.stopEarlierSystem(listening);
        }
        listening.forEach(
                instance -> file.externalServices().add(instance.service().name()));
    }

    private void startInstances(List<Instance> instances, boolean isWholeSystem)
            throws IOException, InterruptedException {
        for (Instance instance : instances) {

            if (file.canRestart(instance.service())) {
                setListening(instance, false);
            }
        }
        idleWatch.beginActivity();
        long startNanos = time.getNanos();
        try {
            processes.startInstances(instances, isWholeSystem, instance -> setListening(instance, true));
        } finally {
            times.addStart(time.getNanos() - startNanos);
            idleWatch.endActivity();
        }
        discardIdleMessages();
        resets.recordStart();
        hasStarted.set(true);
        isWatchingExits = true;
        isHealthy = true;
    }

    private void setListening(Instance instance, boolean isListening) {
        if (instance.service().proxyRules() != null) {
            proxies.setListening(instance.name(), isListening);
        }
    }

    private void startProxies() {
        for (Instance instance : deployment.instances()) {
            ProxyRules rules = instance.service().proxyRules();
            if (rules == null) {
                continue;
            }
            ServiceNaming naming = new ServiceNaming(
                    instance.service(), instance.name(), rules, file.isEntry(instance.service()), names);
            TlsIdentity identity = loadIdentity(instance.service().tls());
            try {
                proxies.startProxy(
                        instance.address(),
                        new Route(naming, instance.name(), instance.upstream(), rules.protocol(), identity));
            } catch (IOException e) {
                throw new InputException(
                        file.sourceName() + ": the proxy of " + instance.name() + " cannot listen on "
                                + instance.getUrl() + ": " + e.getMessage(),
                        e);
            }
        }
        hasProxies = true;
    }

    private static @Nullable TlsIdentity loadIdentity(@Nullable TlsFiles files) {
        return files == null ? null : TlsIdentity.load(files.certificate(), files.key());
    }

    private DirectoryState readScratch() {
        return DirectoryState.read(processes.getScratchDirectory());
    }

    private static Set<String> collectNames(List<Instance> instances) {
        return instances.stream().map(Instance::name).collect(Collectors.toSet());
    }

    /** Closes this copy, and returns one that is not started yet and has its ports after {@code swaps}. */
    Sandbox swapAddresses(List<Deployment.AddressSwap> swaps, ServiceHost host, Path revocationFile)
            throws IOException {
        isClosed.set(true);
        closeServices();
        return new Sandbox(
                file, names, outsideFiles, host, revocationFile, needsPrepare, ports, deployment.swapAddresses(swaps));
    }

    @Override
    public void close() {
        if (!isClosed.getAndSet(true)) {
            closeServices();
            ports.close();
        }
    }

    private void closeServices() {
        processes.close();
        if (holdsStartLock) {
            startLock.releaseLock();
        }
        proxies.close();
    }
}
