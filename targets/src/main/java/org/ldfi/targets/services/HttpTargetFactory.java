package org.ldfi.targets.services;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.DoubleFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.InputException;
import org.ldfi.model.NearestName;
import org.ldfi.model.Request;
import org.ldfi.model.ScopeLimit;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.build.BuildWatch;
import org.ldfi.targets.services.checker.RepeatPolicy;
import org.ldfi.targets.services.config.ServicesFile;
import org.ldfi.targets.services.process.SandboxPool;
import org.ldfi.targets.services.process.SandboxTimes;
import org.ldfi.targets.services.process.ServiceHost;
import org.ldfi.targets.services.run.ServiceEnvironment;

/** Opens targets that share the running copies of the services. Closing it stops them. */
public final class HttpTargetFactory implements TargetFactory {
    /** No run without faults shows the callers' timeouts, so an estimate assumes this one. */
    private static final Duration TYPICAL_TIMEOUT = Duration.ofSeconds(1);

    /** Experiments share a window for late work only if they are in progress together. Each takes a worker's threads. */
    private static final int WATCHED_EXPERIMENT_COUNT = 64;

    private final ServicesFile file;
    private final ServiceHost.Local host = new ServiceHost.Local();
    private final ServiceEnvironment environment;
    private final HttpTarget target;

    public HttpTargetFactory(ServicesFile file) {
        this.file = file;
        this.environment = new ServiceEnvironment(file, host);
        this.target = new HttpTarget(environment);
    }

    @Override
    public Target openTarget() {
        return target;
    }

    @Override
    public List<Request> getRequests() {
        return file.requests();
    }

    @Override
    public Optional<BuildWatch> getBuildWatch() {
        return Optional.of(file.buildWatch());
    }

    @Override
    public void setSampledRequests(List<Request> requests) {
        environment.sampledRequests = requests;
    }

    @Override
    public void adoptLimits(List<ScopeLimit> limits) {
        environment.loggedFiles.adoptLimits(limits);
    }

    @Override
    public void joinCampaign(CampaignContext campaign) {
        setSampledRequests(campaign.listRequests());
        environment.joinCampaign(campaign);
        target.earlyAnswers.resetAnswers(campaign.findSingleFaultFilter().orElse(null));
    }

    @Override
    public OptionalInt getMaxConcurrency() {
        return OptionalInt.of(Math.max(
                file.timing().lateWindow().isZero() ? 1 : WATCHED_EXPERIMENT_COUNT,
                file.concurrency() * SandboxPool.countCopies(file)));
    }

    @Override
    public void markResumed() {
        environment.isResumed.set(true);
    }

    @Override
    public void deferFirstWindow() {
        target.earlyAnswers.defersWindow.set(true);
    }

    @Override
    public void skipLateWork() {
        target.skipLateWork();
    }

    @Override
    public boolean needsVerification() {
        return target.hasUnverifiedAnswers();
    }

    @Override
    public void verifyAnswers() throws TargetException {
        target.verifyAnswers();
    }

    /** One window for late work, and another for the runs that it repeats. */
    @Override
    public Duration getVerificationTime() {
        return file.timing().lateWindow().multipliedBy(2);
    }

    @Override
    public void setStopTimeout(LongSupplier timeoutMs) {
        host.stopTimeoutMs = timeoutMs;
    }

    @Override
    public void abortWork() {
        environment.pool.refuseLeases();
    }

    @Override
    public Optional<String> describeTime(
            double experimentCount,
            double droppedShare,
            double instanceFaultShare,
            DoubleFunction<String> msFormatter) {
        SandboxTimes times = environment.pool.listCopies().get(0).getTimes();
        int copyCount = environment.pool.countUsableCopies();
        double runMs =
                times.getMeanRunNanos() / 1e6 + file.timing().settleTime().toMillis();
        // Without state, a set has one phase, and its runs need no restart and no request after them.
        int phaseCount = file.isStateless() ? 1 : 2;
        int runCount =
                file.repeatCount() == 1 ? phaseCount : Math.max(file.repeatCount(), RepeatPolicy.DETECTION_PASS_COUNT);
        double experimentMs = phaseCount * runCount * runMs
                + (file.isStateless() ? 0 : phaseCount * times.getFirstStartNanos() / 1e6);
        double delayedRequestCount = file.isStateless() ? 0 : experimentCount * instanceFaultShare;
        double baseMs = (countWindows(experimentCount, phaseCount, copyCount) + 2 * delayedRequestCount / copyCount)
                        * file.timing().lateWindow().toMillis()
                + experimentCount * experimentMs / copyCount;
        double droppedCount = Math.ceil(experimentCount * droppedShare / copyCount);
        Duration requestTimeout = file.steps().get(0).timeout();
        return Optional.of("about "
                + msFormatter.apply(
                        baseMs + droppedCount * (file.repeatCount() + phaseCount) * TYPICAL_TIMEOUT.toMillis())
                + " on " + (copyCount == 1 ? "one copy" : copyCount + " copies") + " of the services"
                + (droppedCount == 0
                        ? ""
                        : " if callers time out after " + TYPICAL_TIMEOUT.toSeconds() + " s; "
                                + msFormatter.apply(baseMs + (droppedCount + 1) * requestTimeout.toMillis())
                                + " if they wait for the request's timeout_ms"));
    }

    /** Counts the windows for late work that follow one another: without faults, after the passing sets, and four for each faulted service. */
    private double countWindows(double experimentCount, int phaseCount, int copyCount) {
        long faultedServiceCount = file.services().stream()
                .filter(service -> service.proxyRules() != null && !file.isEntry(service))
                .count();
        boolean sharesWindows = file.isStateless() && (file.expectation().command() == null || file.keepsStatePerRun());
        return 1
                + Math.ceil(
                        sharesWindows
                                ? experimentCount / WATCHED_EXPERIMENT_COUNT
                                : experimentCount * phaseCount / copyCount)
                + 2 * Math.ceil(2.0 * faultedServiceCount / copyCount);
    }

    @Override
    public void checkFault(Fault fault) {
        List<String> instances = file.services().stream()
                .filter(service -> service.proxyRules() != null)
                .flatMap(service ->
                        IntStream.range(0, service.instances().size()).mapToObj(service::formatInstanceName))
                .toList();
        if ((fault.kind() == FaultKind.CRASH || fault.kind() == FaultKind.HANG)
                && !instances.contains(fault.subject())) {
            throw new InputException("fault '" + fault + "' names no proxied instance of " + file.sourceName()
                    + NearestName.formatHint(fault.subject(), instances));
        }
    }

    @Override
    public void close() {
        environment.pool.refuseLeases();
        target.earlyAnswers.close();
        environment.close();
    }
}
