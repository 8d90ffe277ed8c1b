package org.ldfi.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.AttemptAddress;
import org.ldfi.model.Destination;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultEffect;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;
import org.ldfi.simulation.CallContext.Position;
import org.ldfi.simulation.MidRunCrashes.CrashError;

/** One run of a {@link Simulation}. Handlers run depth first on the calling thread, and each has its own virtual clock. */
final class SimulationRun {
    /** The innermost handler that runs on this thread. */
    static final ThreadLocal<@Nullable CallContext> CURRENT_CONTEXT = new ThreadLocal<>();

    private static final String ASSERTION_COUNTER = "failed assertions";
    private static final String PENDING_BRANCH_MESSAGE =
            "after startBranch, the next step of a handler must be get on its Future";
    private static final long LATENCY_MS = 1;
    private static final int MAX_ATTEMPT_COUNT = 100_000;

    final Experiment experiment;
    final Timeline timeline;
    final VirtualClock clock;
    final MidRunCrashes crashes;
    final SharedObjects sharedObjects = new SharedObjects(this);
    /** What the handlers have thrown, innermost first. */
    final List<Throwable> exceptions = new ArrayList<>();
    /** Whether the spans show all that decides a handler's behaviour. An opaque span would not cover state that handlers share. */
    boolean isStructured = true;

    /** Replaces the history of the running handler in the jitter, while a breaker computes its wait. */
    @Nullable
    Long breakerJitterPosition;

    private final Simulation simulation;
    /** Gets each invalid use, including one after the end of the run. */
    private final Consumer<Error> errorListener;

    private final Map<String, Integer> countsByCounter = new HashMap<>();
    private final SpanNode root = new SpanNode("run", SpanKind.Internal.PLAIN, 0, 0);
    private int attemptCount;
    private volatile @Nullable Error firstError;

    record Attempt(String service, String input, String name, int replicaNumber, Position caller, long timeoutMs) {}

    private record Response(String result, @Nullable Throwable failure) {}

    /** An error, so that the retries and fallbacks under test do not catch it. */
    static final class InvalidUseError extends Error {
        private static final long serialVersionUID = 1L;

        InvalidUseError(String message) {
            super(message);
        }
    }

    SimulationRun(
            Simulation simulation,
            Experiment experiment,
            Timeline timeline,
            VirtualClock clock,
            Consumer<Error> errorListener) {
        this.simulation = simulation;
        this.experiment = experiment;
        this.timeline = timeline;
        this.clock = clock;
        this.errorListener = errorListener;
        this.crashes = new MidRunCrashes(experiment.faults(), timeline);
    }

    /** Runs the client, and then the tests of the counters. */
    void runClient() {
        Handler client = simulation.client;
        if (client == null) {
            throw new InvalidUseError("the simulation has no client; call setClient");
        }
        CallContext context = new CallContext(
                this,
                root,
                new Position("", "", "", "(client)", "", "", "", new ReplicaRotation()),
                Timeline.Step.ROOT);
        // The wait interval of a breaker needs a context for its jitter.
        CURRENT_CONTEXT.set(context);
        Throwable failure;
        try {
            simulation.servicesByName.forEach(this::attachService);
            // The client runs once, so its own state follows from the results that it has seen.
            sharedObjects.attachHandler("the client", client);
            sharedObjects.startTimers(context);
            failure = invokeHandler(client, context).failure();
        } finally {
            CURRENT_CONTEXT.remove();
        }
        if (firstError != null) {
            throw firstError;
        }
        failure =
                failure == null ? context.failedAssertions.stream().findFirst().orElse(null) : failure;
        root.result = failure == null ? testCounters(context) : Failures.describeFailure(failure);
    }

    Evidence getEvidence() {
        List<Span> spans = new ArrayList<>();
        root.collectSpans(Span.NO_PARENT, spans);
        boolean hasPassed = root.result.equals("pass");
        return new Evidence(hasPassed, hasPassed ? null : root.result, null, isStructured, true, spans);
    }

    private void attachService(String name, Simulation.Service service) {
        for (int index = 0;
                index < (service.hasEqualReplicas() ? 1 : service.replicas().size());
                index++) {
            boolean isVisible = sharedObjects.attachHandler(
                    service.hasEqualReplicas() ? name : name + "." + index,
                    service.replicas().get(index));
            isStructured &= isVisible;
        }
    }

    private String testCounters(CallContext context) {
        Map<String, Integer> maximumsByCounter = new LinkedHashMap<>(simulation.maximumsByCounter);
        maximumsByCounter.put(ASSERTION_COUNTER, 0);
        for (Map.Entry<String, Integer> entry : maximumsByCounter.entrySet()) {
            boolean isExceeded = countsByCounter.getOrDefault(entry.getKey(), 0) > entry.getValue();
            context.addLeaf(
                    "maximum",
                    new SpanKind.CounterTest(entry.getKey(), entry.getValue() + 1, true),
                    String.valueOf(isExceeded));
            if (isExceeded) {
                return "the counter '" + entry.getKey() + "' exceeds " + entry.getValue();
            }
        }
        return "pass";
    }

    /** Returns the span of {@code attempt}, after its handler has run. */
    SpanNode performAttempt(Attempt attempt, long startMs, int stage) {
        Simulation.Service service = simulation.servicesByName.get(attempt.service());
        if (service == null) {
            throw recordInvalidUse("unknown service '" + attempt.service() + "'; expected one of "
                    + new TreeSet<>(simulation.servicesByName.keySet()));
        }
        if (++attemptCount > MAX_ATTEMPT_COUNT) {
            throw recordInvalidUse("a run made more than " + MAX_ATTEMPT_COUNT + " attempts; limit the retries of '"
                    + attempt.service() + "'");
        }
        int replicaIndex = attempt.replicaNumber() % service.replicas().size();
        String instance = attempt.service() + "." + replicaIndex;
        String behaviour = attempt.service() + ":" + attempt.input().length() + ":" + attempt.input();
        String replicaSuffix = service.hasEqualReplicas() ? "" : " on " + instance;
        String path = attempt.caller().pathPrefix() + attempt.name();
        String callerService = attempt.caller().service();
        String link = callerService.isEmpty() ? null : callerService + FaultKind.LINK_SEPARATOR + attempt.service();
        Destination destination = simulation.getDestination(attempt.service(), replicaIndex);
        AttemptAddress address =
                new AttemptAddress(path, instance, attempt.service(), link, destination.zone(), destination.host());
        FaultSet faults = experiment.faults();
        SpanNode span = new SpanNode(
                attempt.name(),
                new SpanKind.Rpc(
                        instance,
                        attempt.timeoutMs(),
                        LATENCY_MS,
                        behaviour + replicaSuffix,
                        attempt.service(),
                        destination),
                startMs,
                stage);
        span.result = "timeout";
        span.endMs = startMs + attempt.timeoutMs();
        if (faults.hasEffect(FaultEffect.REQUEST_LOST, address)) {
            return span;
        }
        SpanNode handler = new SpanNode("handler", SpanKind.Internal.PLAIN, startMs + LATENCY_MS, 0);
        long responseTimeMs = LATENCY_MS;
        boolean isLost = faults.hasEffect(FaultEffect.RESPONSE_LOST, address);
        if (faults.hasEffect(FaultEffect.REFUSED, address)
                || crashes.findCrashTimeMs(instance, handler.startMs, getCurrentContext())
                        .isPresent()) {
            handler.result = "unavailable";
        } else if (faults.hasEffect(FaultEffect.ERROR_RESPONSE, address)) {
            handler.result = "error";
        } else {
            span.children.add(handler);
            CallContext context = invokeHandler(
                    service.replicas().get(replicaIndex),
                    handler,
                    new Position(
                            attempt.service(),
                            instance,
                            attempt.input(),
                            behaviour,
                            replicaSuffix,
                            path + "/",
                            "",
                            new ReplicaRotation()));
            isLost |= context.hasCrashed() || crashes.fireFault(FaultKind.CRASH_DURING, path, context);
            responseTimeMs +=
                    faults.hasEffect(FaultEffect.RESPONSE_DELAYED, address) ? destination.serviceDelayMs() : 0;
        }
        if (!isLost && handler.endMs + responseTimeMs <= span.endMs) {
            span.result = handler.result;
            span.endMs = handler.endMs + responseTimeMs;
        }
        return span;
    }

    /** Runs {@code handler}, records its children, result and end in {@code span}, and returns the context that it had. */
    CallContext invokeHandler(Handler handler, SpanNode span, Position position) {
        CallContext context =
                new CallContext(this, span, position, getCurrentContext().createStep());
        Response response = invokeHandler(handler, context);
        if (context.hasCrashed()) {
            return context;
        }
        if (!context.failedAssertions.isEmpty()) {
            incrementCounter(ASSERTION_COUNTER);
            context.addLeaf("assertion", new SpanKind.CounterAdd(ASSERTION_COUNTER), "ok");
        }
        span.result = response.result();
        span.failure = response.failure();
        return context;
    }

    private Response invokeHandler(Handler handler, CallContext context) {
        CallContext outerContext = CURRENT_CONTEXT.get();
        CURRENT_CONTEXT.set(context);
        try {
            context.resumeHandler("");
            return new Response(String.valueOf(handler.handle(context)), null);
        } catch (CrashError e) {
            return new Response("error", e);
        } catch (Exception | AssertionError e) {
            exceptions.add(e);
            Failures.listThrowables(e).stream()
                    .filter(AssertionError.class::isInstance)
                    .forEach(context.failedAssertions::add);
            return new Response("error", e);
        } catch (Error e) {
            // A future or a fallback of the caller may catch it.
            recordError(e);
            throw e;
        } finally {
            CURRENT_CONTEXT.set(outerContext);
            context.failedAssertions.stream()
                    .filter(assertion -> !exceptions.contains(assertion))
                    .forEach(exceptions::add);
            if (context.hasPendingBranch) {
                recordInvalidUse(PENDING_BRANCH_MESSAGE);
            }
        }
    }

    int countReplicas(String service) {
        return Objects.requireNonNull(simulation.servicesByName.get(service))
                .replicas()
                .size();
    }

    Set<String> getAssertedCounters() {
        return simulation.maximumsByCounter.keySet();
    }

    Set<String> getIncrementedCounters() {
        Set<String> counters = new TreeSet<>(countsByCounter.keySet());
        counters.remove(ASSERTION_COUNTER);
        return counters;
    }

    void incrementCounter(String counter) {
        countsByCounter.merge(counter, 1, Integer::sum);
    }

    /** Ends the run unless {@code context} is that of the running handler, and its arguments are valid. */
    void checkUse(CallContext context, boolean hasValidArguments, String message) {
        if (!context.equals(CURRENT_CONTEXT.get())) {
            throw recordInvalidUse(
                    "a CallContext was used outside its handler or on another thread; a branch must use its own context");
        }
        if (context.hasCrashed()) {
            throw new CrashError();
        }
        if (context.hasPendingBranch) {
            throw recordInvalidUse(PENDING_BRANCH_MESSAGE);
        }
        if (!hasValidArguments) {
            throw recordInvalidUse(message);
        }
    }

    /** Returns the context of the running handler, for a shared object that it calls. */
    CallContext getCurrentContext() {
        CallContext context = getRunningContext();
        if (context.hasCrashed()) {
            throw new CrashError();
        }
        return context;
    }

    /** As {@link #getCurrentContext}, but also for a handler that a crash is unwinding. */
    CallContext getRunningContext() {
        return Objects.requireNonNull(CURRENT_CONTEXT.get());
    }

    InvalidUseError recordInvalidUse(String message) {
        InvalidUseError error = new InvalidUseError(message);
        recordError(error);
        return error;
    }

    void recordError(Error error) {
        if (firstError == null) {
            firstError = error;
            errorListener.accept(error);
        }
    }
}
