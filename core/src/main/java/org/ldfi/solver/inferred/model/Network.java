package org.ldfi.solver.inferred.model;

import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Invocation;
import org.ldfi.model.Results;
import org.ldfi.model.Stub;

/** Delivers the attempts of one predicted invocation, under its stubs and faults. */
final class Network {
    private final Timeline timeline;
    private final Invocation invocation;
    private final BiConsumer<Execution, Runnable> handlerRunner;
    private final Set<Fault> faults;
    private final Set<FaultKind> kinds = EnumSet.noneOf(FaultKind.class);

    /** {@code handlerRunner} runs an execution, and then its second argument. */
    Network(Timeline timeline, Invocation invocation, BiConsumer<Execution, Runnable> handlerRunner) {
        this.timeline = timeline;
        this.invocation = invocation;
        this.handlerRunner = handlerRunner;
        faults = Set.copyOf(invocation.faults().faults());
        faults.forEach(fault -> kinds.add(fault.kind()));
    }

    /** Sends {@code attempt}. The first value that {@code onResult} gets is its result. */
    void sendRequest(Execution caller, Execution.Attempt attempt, Consumer<String> onResult) {
        Step step = attempt.step;
        String path = caller.getAttemptPath(attempt);
        Stub stub = invocation.findStub(path);
        if (stub == null || stub.action() == Stub.Action.FORWARD) {
            forwardRequest(caller, attempt, path, stub == null ? 0 : stub.delayMs(), onResult);
            return;
        }
        long durationMs = 2 * step.latencyMs() + stub.delayMs();
        boolean isInTime = stub.action() != Stub.Action.DROP && durationMs <= step.timeoutMs();
        timeline.schedule(
                isInTime ? durationMs : step.timeoutMs(),
                () -> onResult.accept(isInTime ? Values.getValue(stub) : Results.TIMEOUT));
    }

    private void forwardRequest(
            Execution caller, Execution.Attempt attempt, String path, long delayMs, Consumer<String> onResult) {
        Step step = attempt.step;
        String instance = Objects.requireNonNull(attempt.instance, path);
        boolean isDelivered = !isRequestDropped(caller.instance, instance, path);
        boolean isAnswered = isDelivered && !hasFault(FaultKind.DROP_RESPONSE, path);
        timeline.scheduleTimeout(step.timeoutMs(), () -> onResult.accept(Results.TIMEOUT));
        if (!isDelivered || isDown(instance)) {
            if (isAnswered) {
                timeline.schedule(2 * step.latencyMs(), () -> onResult.accept(Results.UNAVAILABLE));
            }
            return;
        }
        Site child = caller.site.getChild(step.callName(), attempt.action.subject());
        Execution callee = new Execution(child, path + "/", instance, timeline.getTimeMs() + step.latencyMs());
        attempt.callee = callee;
        timeline.schedule(
                step.latencyMs(),
                () -> handlerRunner.accept(callee, () -> {
                    if (isAnswered) {
                        timeline.schedule(step.latencyMs() + delayMs, () -> onResult.accept(callee.value));
                    }
                }));
    }

    private boolean isRequestDropped(@Nullable String caller, String instance, String path) {
        return hasFault(FaultKind.DROP_REQUEST, path)
                || (caller != null
                        && kinds.contains(FaultKind.PARTITION)
                        && hasFault(FaultKind.PARTITION, InjectionPoints.getLink(caller, instance)));
    }

    private boolean isDown(String instance) {
        return hasFault(FaultKind.CRASH, instance)
                || (kinds.contains(FaultKind.OUTAGE) && hasFault(FaultKind.OUTAGE, SpanNames.getServiceName(instance)));
    }

    private boolean hasFault(FaultKind kind, String subject) {
        return kinds.contains(kind) && faults.contains(new Fault(kind, subject));
    }
}
