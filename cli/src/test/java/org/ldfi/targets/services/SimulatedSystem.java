package org.ldfi.targets.services;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.ldfi.model.InputException;
import org.ldfi.targets.external.ShellCommand;
import org.ldfi.targets.services.config.ServicesFile;
import org.ldfi.targets.services.process.Deployment;
import org.ldfi.targets.services.process.Deployment.Instance;
import org.ldfi.targets.services.process.ServiceHost;
import org.ldfi.targets.services.process.ServiceProcesses;
import org.ldfi.targets.services.proxy.Proxies;
import org.ldfi.targets.services.proxy.RunRegistry;
import org.ldfi.targets.services.proxy.SimulatedProxies;
import org.ldfi.targets.state.OutsideFiles;
import org.ldfi.targets.state.Overlay;
import org.ldfi.targets.time.VirtualTime;

/** The one copy of the system of a {@link SystemSpec}, in virtual time and without any process or socket. */
final class SimulatedSystem implements ServiceHost, ServiceProcesses, SimulatedProxies.Servers {
    private static final String FRONT = "front.0";
    private static final String STORE = "store.0";
    private static final String BACKUP = "backup.0";
    private static final Duration START_TIME = Duration.ofMillis(200);
    private static final Duration CHECK_TIME = Duration.ofMillis(10);

    final VirtualTime time = new VirtualTime();
    final SplittableRandom random;
    /** The data of {@code store}, which {@code reset} clears. */
    final Set<String> storedKeys = new HashSet<>();

    boolean isBackupDeadlocked;
    /** How often {@code store.0} has started. */
    int storeStartCount;

    /** How often {@code store.0} has ended without its shutdown. */
    int storeKillCount;

    long resetNanos;
    /** The status of the response that the latest check has got. */
    int checkedStatus;
    /** Whether the latest check was told any fault. */
    boolean hasCheckedFaults;
    /** Whether the start of {@code store.0} fails unless the whole system starts. */
    BooleanSupplier failsToRestartStore = () -> false;

    /** Creates each process of the entry service. */
    BiFunction<SimulatedSystem, SystemSpec, SimulatedFront> frontFactory = SimulatedFront::new;

    private final SystemSpec spec;
    private final Path scratchDirectory;
    private final Set<String> runningInstances = new HashSet<>();
    private final Map<String, Integer> chargeCountsByOrder = new HashMap<>();
    private SimulatedProxies proxies;
    private SimulatedFront front;

    /** {@code scratchDirectory} stays empty. */
    SimulatedSystem(SystemSpec spec, Path scratchDirectory) {
        this.spec = spec;
        this.scratchDirectory = scratchDirectory;
        this.random = new SplittableRandom(spec.seed());
    }

    int sendCall(String instance, String target, String traceContext) {
        return proxies.sendCall(instance, target, traceContext, spec.callTimeout());
    }

    /** As {@link SimulatedProxies#sendCallWithoutTimeout}. */
    OptionalInt sendCallWithoutTimeout(String instance, String target, String traceContext, Runnable closeListener) {
        return proxies.sendCallWithoutTimeout(instance, target, traceContext, closeListener);
    }

    private int sendStep(HttpRequest request) {
        return sendCall(
                FRONT,
                request.uri().getRawPath() + "?" + request.uri().getRawQuery(),
                request.headers().firstValue("traceparent").orElseThrow());
    }

    @Override
    public boolean isListening(String instance) {
        return runningInstances.contains(instance) && (!instance.equals(FRONT) || front.isRunning);
    }

    @Override
    public int handleRequest(String instance, String target, String traceContext) {
        String orderId = target.substring(target.indexOf('=') + 1);
        if (target.startsWith("/charge")) {
            chargeCountsByOrder.merge(orderId, 1, spec.isDefective() ? Integer::sum : Math::max);
        }
        if (isBackupDeadlocked && instance.equals(BACKUP)) {
            return SimulatedProxies.NO_RESPONSE;
        }
        return instance.equals(FRONT) ? front.handleOrder(orderId, traceContext) : 200;
    }

    @Override
    public CheckOutput runCheck(ShellCommand command, Map<String, String> variables, byte[] input, Duration timeout) {
        time.sleep(CHECK_TIME);
        String orderId = variables.get("LDFI_RUN_ID");
        hasCheckedFaults = !variables.get("LDFI_FAULTS").isEmpty();
        checkedStatus = Integer.parseInt(variables.get("LDFI_STATUS"));
        boolean isViolated = chargeCountsByOrder.getOrDefault(orderId, 0) > 1 || front.isViolated(orderId);
        return new CheckOutput(isViolated ? 1 : 0, "the order is inconsistent");
    }

    @Override
    public void startInstances(List<Instance> instances, boolean isWholeSystem, Consumer<Instance> onListening) {
        time.sleep(START_TIME);
        if (instances.stream().anyMatch(instance -> instance.name().equals(STORE))) {
            if (!isWholeSystem && failsToRestartStore.getAsBoolean()) {
                throw new InputException("the command of 'store.0' exited with code 1");
            }
            storeStartCount++;
        }
        for (Instance instance : instances) {
            runningInstances.add(instance.name());
            front = instance.name().equals(FRONT) ? frontFactory.apply(this, spec) : front;
            onListening.accept(instance);
        }
    }

    @Override
    public void killInstances(Collection<Instance> instances) {
        storeKillCount +=
                instances.stream().anyMatch(instance -> instance.name().equals(STORE)) ? 1 : 0;
    }

    @Override
    public void repeatFinishedStart() {}

    @Override
    public void stopInstances(Collection<Instance> instances) {
        instances.forEach(instance -> stopInstance(instance.name()));
    }

    @Override
    public void stopSystem() {
        List.copyOf(runningInstances).forEach(this::stopInstance);
        chargeCountsByOrder.clear();
        storedKeys.clear();
    }

    private void stopInstance(String instance) {
        isBackupDeadlocked &= !instance.equals(BACKUP);
        if (runningInstances.remove(instance) && instance.equals(FRONT)) {
            front.isRunning = false;
        }
    }

    @Override
    public boolean isRunning(Instance instance) {
        return isListening(instance.name());
    }

    @Override
    public List<Instance> findListeningInstances(List<Instance> instances) {
        return instances.stream().filter(this::isRunning).toList();
    }

    @Override
    public String findProcessFailure() {
        return runningInstances.contains(FRONT) && !front.isRunning
                ? "the command of 'front.0' exited with code 1"
                : null;
    }

    @Override
    public VirtualTime getTime() {
        return time;
    }

    @Override
    public int getMaxWatchCount() {
        return 1;
    }

    @Override
    public HttpClient getClient() {
        return new SimulatedHttpClient(this::sendStep);
    }

    @Override
    public Proxies createProxies(RunRegistry registry) {
        proxies = new SimulatedProxies(registry, time, this);
        return proxies;
    }

    @Override
    public ServiceProcesses createProcesses(
            ServicesFile file, Deployment deployment, Path revocationFile, OutsideFiles outsideFiles) {
        return this;
    }

    @Override
    public Path getScratchDirectory() {
        return scratchDirectory;
    }

    @Override
    public Overlay createOverlay(Overlay.Layout layout) throws Overlay.UnavailableException {
        throw new Overlay.UnavailableException(new IOException("files are not simulated"));
    }

    @Override
    public void enterOverlay(Overlay overlay) {}

    @Override
    public boolean hasOverlay() {
        return false;
    }

    @Override
    public void awaitClosedPorts(List<Instance> instances) {}

    @Override
    public List<Instance> stopEarlierSystem(List<Instance> instances) {
        return instances;
    }

    @Override
    public String runCommand(String label, ShellCommand command) {
        if (label.equals("reset")) {
            storedKeys.clear();
            resetNanos = time.getNanos();
        }
        return "";
    }

    @Override
    public String readBuildId() {
        return "";
    }

    @Override
    public String findBuildIdBeforeStart() {
        return null;
    }

    @Override
    public String describeLogs() {
        return "";
    }

    @Override
    public long measureMemoryBytes() {
        return 0;
    }

    @Override
    public Boolean isCaller(String instance, int callerPort, int proxyPort) {
        return instance.equals(FRONT);
    }

    @Override
    public Set<String> findOutsideResources() {
        return Set.of();
    }

    @Override
    public void close() {
        stopSystem();
    }
}
