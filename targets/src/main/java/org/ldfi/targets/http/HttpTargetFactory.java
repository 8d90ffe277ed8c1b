package org.ldfi.targets.http;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.DoubleFunction;
import java.util.stream.IntStream;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.InputException;
import org.ldfi.model.NearestName;
import org.ldfi.model.Request;
import org.ldfi.model.Target;
import org.ldfi.targets.ProvisionalAnswers;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.build.BuildWatch;

/** Opens targets that share the running copies of the services. Closing it stops them. */
public final class HttpTargetFactory implements TargetFactory {
    /** No run without faults shows the callers' timeouts, so an estimate assumes this one. */
    private static final Duration TYPICAL_TIMEOUT = Duration.ofSeconds(1);

    private final ServicesFile file;
    private final TestBed bed;
    private final HttpTarget target;

    public HttpTargetFactory(ServicesFile file) {
        this.file = file;
        this.bed = new TestBed(file);
        this.target = new HttpTarget(bed);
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
    public OptionalInt getMaxConcurrency() {
        return OptionalInt.of(file.concurrency() * CopyPool.countCopies(file));
    }

    @Override
    public Optional<ProvisionalAnswers> deferLateWork() {
        target.deferLateWork();
        return Optional.of(target);
    }

    @Override
    public Optional<String> describeTime(
            double experimentCount, double droppedShare, DoubleFunction<String> msFormatter) {
        CopyTimes times = bed.pool.listCopies().get(0).getTimes();
        int copyCount = bed.pool.countUsableCopies();
        double runMs =
                times.getMeanRunNanos() / 1e6 + file.timing().settleTime().toMillis();
        // Beside its repeats, an experiment on services with state has a run without faults, and at most about one
        // restart.
        double experimentMs =
                file.repeatCount() * runMs + (file.isStateless() ? 0 : runMs + times.getFirstStartNanos() / 1e6);
        double baseMs = file.timing().lateWindow().toMillis() + experimentCount * experimentMs / copyCount;
        double droppedCount = Math.ceil(experimentCount * droppedShare / copyCount);
        Duration requestTimeout = file.steps().get(0).timeout();
        return Optional.of(
                "about " + msFormatter.apply(baseMs + droppedCount * file.repeatCount() * TYPICAL_TIMEOUT.toMillis())
                        + " on " + (copyCount == 1 ? "one copy" : copyCount + " copies") + " of the services"
                        + (droppedCount == 0
                                ? ""
                                : " if callers time out after " + TYPICAL_TIMEOUT.toSeconds() + " s; "
                                        + msFormatter.apply(baseMs + (droppedCount + 1) * requestTimeout.toMillis())
                                        + " if they wait for the request's timeout_ms"));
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
        bed.close();
    }
}
