package org.ldfi.targets.services.proxy;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.targets.time.TimeSource;

/** Starts and ends runs, and assigns each request that reaches a proxy to a run by its trace id. Thread-safe. */
public final class RunRegistry {
    private static final int MAX_REMEMBERED_TRACES = 100_000;
    private static final int MAX_LATE_CALL_COUNT = 10_000;

    final StandingCalls standingCalls = new StandingCalls();
    private final TimeSource time;

    /** The runs that have not been removed, by {@link TraceContext#getKey}. */
    private final Map<String, Run> runsByKey = new HashMap<>();

    private final Map<String, RemovedRun> removedRuns = new LinkedHashMap<>();

    /** The traces that entered the system from another client. */
    private final Map<String, Boolean> outsideTraces = new LinkedHashMap<>();

    private final List<InstanceProxy> instances = new CopyOnWriteArrayList<>();
    private final Map<String, ProxyProblem> problemsByInstance = new TreeMap<>();
    private final List<LateCall> lateCalls = new ArrayList<>();
    private final Set<String> recoveredRunIds = new HashSet<>();
    private final Map<MessageContent, IdleCommand> idleCommandsByContent = new LinkedHashMap<>();

    private final CrashIsolation isolation = new CrashIsolation();
    private final AbortedHandshakes abortedHandshakes = new AbortedHandshakes();
    private final List<Runnable> beginListeners = new CopyOnWriteArrayList<>();
    private volatile CallerCache callerCache = new CallerCache((instance, callerPort, proxyPort) -> null);
    /** The arrival times, since the start, of the messages of a system that has served no request. */
    private final Map<String, LongSummaryStatistics> idleTimesByText = new HashMap<>();

    private Map<String, ExemptMessages> latestExemptMessages = Map.of();
    private CursorPolls cursorPolls = new CursorPolls();
    private @Nullable Run exclusiveRun;
    private long outsideCommandCount;
    private boolean hasServedRequest;
    private boolean hasServedFaults;

    private record RemovedRun(
            String id,
            FaultSet faults,
            long lastEventNanos,
            Map<String, Boolean> isEndedByParentId,
            Set<String> crashedInstances) {}

    public RunRegistry(TimeSource time) {
        this.time = time;
    }

    /** Returns whether a run under {@code faults} has effects, or makes calls, that carry no trace id. */
    public boolean requiresExclusiveRun(FaultSet faults) {
        return faults.countCrashes() > 0
                || !faults.collectSubjects(FaultKind.RESET).isEmpty()
                || hasUntracedMessages();
    }

    /** Returns whether a caller holds a connection to a plain TCP service whose protocol is unknown. */
    public boolean hasOpaqueConnection() {
        return instances.stream().anyMatch(InstanceProxy::hasOpaqueConnection);
    }

    /** Returns whether the system has a plain TCP service, a WebSocket or a call that may be standing, whose messages carry no trace id. */
    public boolean hasUntracedMessages() {
        return instances.stream()
                .anyMatch(instance -> instance.route.protocol() == Protocol.TCP
                        || instance.hasWebSocket
                        || instance.undecidedCallCount.get() > 0
                        || instance.route.naming().getTraffic().hasStandingCalls());
    }

    /**
     * Begins a run. If it is exclusive, the caller must begin no other until it is removed, and its crashed instances
     * already refuse connections when this method returns.
     */
    public Run beginRun(RunPlan plan) {
        return beginRun(plan, UUID.randomUUID().toString());
    }

    /** Begins a run whose id is the random UUID {@code runId}. An earlier run with that id must have been removed. */
    public Run beginRun(RunPlan plan, String runId) {
        if (plan.isExclusive()) {
            awaitReconnection();
            // A crash closes an idle connection too, which its caller may not survive.
            instances.stream()
                    .filter(instance -> instance.standingConnections.hasOpenConnection())
                    .forEach(instance -> instance.route.naming().recordBypass("", ""));
        }
        if (plan.isExclusive() && plan.faults().countCrashes() > 0) {
            // During the crash, these lookups would delay their connections.
            callerCache.clearResults();
            List<String> candidates = instances.stream()
                    .map(instance -> instance.route.instance())
                    .filter(plan::mayCrash)
                    .toList();
            instances.stream()
                    .flatMap(instance -> instance.listUntracedCallers().stream())
                    .forEach(caller ->
                            callerCache.lookUpCallers(candidates, caller).join());
        }
        Run run = new Run(plan, runId, time);
        synchronized (this) {
            runsByKey.put(TraceContext.toKey(run.getTraceId()), run);
            if (plan.isExclusive()) {
                exclusiveRun = run;
            }
        }
        beginListeners.forEach(Runnable::run);
        if (plan.isExclusive()) {
            awaitAll(instances.stream()
                    .filter(instance -> plan.isCrashed(instance.route.instance()))
                    .map(instance -> instance.setCrashed(true)));
            instances.stream()
                    .map(instance -> instance.route)
                    // The first instance of an entry service still serves the client's steps.
                    .filter(route ->
                            !(route.naming().isEntry() && route.instance().endsWith(".0")))
                    .map(Route::instance)
                    .filter(plan::isCrashed)
                    .forEach(isolation::addCrashedInstance);
            if (!isolation.listCrashedInstances().isEmpty()) {
                awaitAll(instances.stream()
                        .map(instance -> CompletableFuture.allOf()
                                .thenComposeAsync(unused -> instance.disconnectCrashedCallers(), instance.eventLoop)));
            }
        }
        return run;
    }

    /** Waits until callers have opened the connections again that they keep between requests. */
    public void awaitReconnection() {
        instances.forEach(instance -> instance.standingConnections.awaitReconnection());
    }

    /** Makes later crashes of {@code instance} leave the connections open that it has opened, in all copies. */
    public void keepConnections(String instance) {
        instances.forEach(proxy ->
                proxy.route.naming().getTraffic().instancesWithoutRecovery.add(instance));
    }

    public CrashIsolation getIsolation() {
        return isolation;
    }

    /**
     * Ends {@code run} and undoes its effects on other runs: its instances listen again, and the connections that its
     * faults disturbed are closed. A later call with its trace id is rejected, and is a {@link LateCall}.
     */
    public void removeRun(Run run) {
        removeRunWithoutTcpRecovery(run);
        restoreTcpServices(run);
        if (run.plan.isExclusive()) {
            isolation.endIsolation();
        }
    }

    /** As {@link #removeRun}, but plain TCP services stay crashed or silent until {@link #restoreTcpServices}, and the {@link CrashIsolation} lasts. */
    public void removeRunWithoutTcpRecovery(Run run) {
        synchronized (this) {
            String key = TraceContext.toKey(run.getTraceId());
            if (runsByKey.remove(key, run)) {
                RemovedRun removed = new RemovedRun(
                        run.getId(),
                        run.plan.faults(),
                        run.getLastEventNanos(),
                        run.classifyParents(),
                        run.listCrashedInstances());
                rememberTrace(removedRuns, key, removed);
            }
            if (run.equals(exclusiveRun)) {
                exclusiveRun = null;
                latestExemptMessages = run.countExemptMessages();
            }
        }
        restoreServices(run, false);
    }

    /** Undoes the faults of a removed run in plain TCP services. Clients then reconnect, and some resend commands. */
    public void restoreTcpServices(Run run) {
        restoreServices(run, true);
    }

    private void restoreServices(Run run, boolean isTcp) {
        List<Runnable> closers = run.takeConnectionClosers(isTcp);
        closers.forEach(Runnable::run);
        // A transition is queued behind the closers on the event loop, so they have run when it completes.
        Stream<CompletableFuture<Void>> barrier =
                instances.stream().limit(closers.isEmpty() ? 0 : 1).map(InstanceProxy::applyState);
        Stream<CompletableFuture<Void>> recoveries = instances.stream()
                .filter(instance -> run.plan.isExclusive() && instance.isCrashed())
                .filter(instance -> (instance.route.protocol() == Protocol.TCP) == isTcp)
                .map(instance -> instance.setCrashed(false));
        awaitAll(Stream.concat(barrier, recoveries));
    }

    /** Records that the whole system starts anew, so that what it sends before the next request is its own traffic. */
    public synchronized void recordSystemStart() {
        hasServedRequest = false;
        hasServedFaults = false;
        idleTimesByText.clear();
        cursorPolls = new CursorPolls();
        standingCalls.recordSystemStart();
    }

    /** Returns the exempt messages of the exclusive run that was removed last, by their text. */
    public synchronized Map<String, ExemptMessages> getLatestExemptMessages() {
        return latestExemptMessages;
    }

    /** Records a message outside runs, so that {@code traffic} learns how often a system without requests sends {@code text}. */
    synchronized void recordIdleArrival(String text, TrafficProfile traffic) {
        if (!hasServedRequest && (idleTimesByText.size() < MAX_LATE_CALL_COUNT || idleTimesByText.containsKey(text))) {
            LongSummaryStatistics times = idleTimesByText.computeIfAbsent(text, key -> new LongSummaryStatistics());
            times.accept(time.getNanos());
            traffic.learnPeriod(text, times);
        }
    }

    /** Records a message without a run's id, and returns whether it proves to be a poll with a cursor. A retry after a fault could pass for one. */
    synchronized boolean detectCursor(MessageContent content, TrafficProfile traffic) {
        if (traffic.isConstantPoll(content)) {
            cursorPolls.recordIdleContent(content);
            return false;
        }
        return !hasServedFaults
                && cursorPolls.recordOtherContent(
                        content.text(), time.getNanos(), traffic.getPeriod(content.text(), true));
    }

    synchronized boolean hasServedRequest() {
        return hasServedRequest;
    }

    /** Returns whether a run since the start of the system has had faults. */
    public synchronized boolean hasServedFaults() {
        return hasServedFaults;
    }

    /** Returns the late calls since the last poll. */
    public synchronized List<LateCall> pollLateCalls() {
        List<LateCall> calls = List.copyOf(lateCalls);
        lateCalls.clear();
        return calls;
    }

    /** Returns the runs with a lasting fault that a call has followed since the last poll. The proxy forwarded that call. */
    public synchronized Set<String> pollRecoveredRunIds() {
        Set<String> runIds = Set.copyOf(recoveredRunIds);
        recoveredRunIds.clear();
        return runIds;
    }

    /** Returns whether one of {@code faults} lasts until its run is removed. Its end may cause calls, such as a resend. */
    public boolean hasLastingFault(FaultSet faults) {
        return faults.countCrashes() > 0
                || !faults.collectSubjects(FaultKind.PARTITION).isEmpty()
                || hasTcpFault(faults);
    }

    public boolean hasTcpFault(FaultSet faults) {
        return instances.stream()
                .filter(instance -> instance.route.protocol() == Protocol.TCP)
                .map(instance -> SpanNames.getServiceName(instance.route.instance()))
                .anyMatch(service ->
                        faults.faults().stream().map(Fault::getRealService).anyMatch(service::equals));
    }

    /** Returns the idle commands since the last poll, apart from known background traffic. */
    public synchronized List<IdleCommand> pollIdleCommands() {
        List<IdleCommand> commands = List.copyOf(idleCommandsByContent.values());
        idleCommandsByContent.clear();
        return commands;
    }

    /** Returns how many plain TCP commands have come from starts, resets and checks. */
    public synchronized long getOutsideCommandCount() {
        return outsideCommandCount;
    }

    /** Records a command outside any exclusive run. With no run at all, it comes from a start, a reset or a check. */
    synchronized void recordIdleCommand(MessageContent content) {
        if (runsByKey.isEmpty()) {
            outsideCommandCount++;
        } else if (idleCommandsByContent.size() < MAX_LATE_CALL_COUNT) {
            long nowNanos = time.getNanos();
            idleCommandsByContent.compute(
                    content,
                    (key, earlier) ->
                            new IdleCommand(key, earlier == null ? nowNanos : earlier.firstNanos(), nowNanos));
        }
    }

    /** Returns the first problem of each instance that has had one. */
    public synchronized List<ProxyProblem> getProblems() {
        return List.copyOf(problemsByInstance.values());
    }

    public AbortedHandshakes getAbortedHandshakes() {
        return abortedHandshakes;
    }

    /** Adds a listener that runs whenever a run has begun. */
    void addBeginListener(Runnable listener) {
        beginListeners.add(listener);
    }

    synchronized boolean isActive(Run run) {
        return run.equals(runsByKey.get(TraceContext.toKey(run.getTraceId())));
    }

    synchronized boolean hasRuns() {
        return !runsByKey.isEmpty();
    }

    List<InstanceProxy> getInstances() {
        return instances;
    }

    synchronized @Nullable Run getExclusiveRun() {
        return exclusiveRun;
    }

    synchronized void recordProblem(ProxyProblem problem) {
        problemsByInstance.putIfAbsent(problem.instance(), problem);
    }

    /** The request that the connection would have carried is unknown, so any active run may have sent it. */
    synchronized void recordUnreachable(String instance) {
        runsByKey.values().forEach(run -> run.recordUnreachable(instance));
    }

    synchronized boolean isPartOfRun(HttpRequest request) {
        return TraceContext.parseAll(request.headers()).stream()
                .anyMatch(context -> runsByKey.containsKey(context.getKey()));
    }

    /** Returns whether {@code request} has the context of a removed run, so that its body may show that it serves the exclusive one. */
    synchronized boolean hasStaleContext(HttpRequest request) {
        return exclusiveRun != null
                && TraceContext.parseAll(request.headers()).stream()
                        .anyMatch(context -> removedRuns.containsKey(context.getKey()));
    }

    /** Returns the crashed instances that {@link #decideRequest} may look up, since the trace context of {@code request} does not exclude them. */
    synchronized Set<String> listCrashedCandidates(CallNaming naming, HttpRequest request) {
        Set<String> candidates = new HashSet<>(
                listBlockedCallers(naming, request, naming.getTraffic().hasStandingCalls()));
        for (TraceContext context : TraceContext.parseAll(request.headers())) {
            Run run = runsByKey.get(context.getKey());
            if (run != null) {
                List<String> parentIds = context.listParentIds().toList();
                Set<String> crashedInstances = run.listCrashedInstances();
                boolean mayBeCrashed = run.hasCrashedParent(parentIds)
                        || hasTag(context, crashedInstances)
                        || (!context.canHoldTag() && !run.hasParent(parentIds));
                return mayBeCrashed ? crashedInstances : Set.of();
            }
            RemovedRun removedRun = removedRuns.get(context.getKey());
            if (removedRun != null) {
                candidates.addAll(removedRun.crashedInstances());
            }
        }
        return candidates;
    }

    /** Returns the instances that must not send the untraced {@code request}. After the run, they may serve its check. */
    private Set<String> listBlockedCallers(CallNaming naming, HttpRequest request, boolean isStanding) {
        boolean isBlocked =
                exclusiveRun != null && !naming.isIgnored(request.method().name(), request.uri());
        return isStanding || isBlocked ? isolation.listCrashedInstances() : Set.of();
    }

    /**
     * Decides about {@code request}, and rewrites its trace context if it is an attempt of a run.
     *
     * @param body the start of the body, for a call that is named by it
     */
    synchronized Decision decideRequest(Route route, Channel caller, HttpRequest request, byte[] body) {
        Supplier<String> callName = () -> route.naming().formatCallName(request, body);
        List<TraceContext> contexts = TraceContext.parseAll(request.headers());
        for (TraceContext context : contexts) {
            Run run = runsByKey.get(context.getKey());
            if (run != null) {
                List<TraceContext> runContexts = contexts.stream()
                        .filter(other -> other.getKey().equals(context.getKey()))
                        .toList();
                List<String> parentIds = runContexts.stream()
                        .flatMap(TraceContext::listParentIds)
                        .toList();
                if (isFromCrashedInstance(
                                route, run.listCrashedInstances(), run.hasCrashedParent(parentIds), context, caller)
                        || (!context.canHoldTag()
                                && !run.hasParent(parentIds)
                                && hasCrashedProcess(route, run, caller))) {
                    return Decision.REJECT;
                }
                hasServedRequest = true;
                hasServedFaults |= run.plan.faults().size() > 0;
                Decision decision = run.decideRequest(parentIds, callName.get(), route.instance(), request);
                Attempt attempt = decision.attempt();
                if (attempt != null) {
                    TraceFormat.writeChildContexts(route.naming().getTraffic(), request, runContexts, attempt);
                }
                return decision;
            }
        }
        // A subscription reconnects with the context of the request that first opened it.
        TrafficProfile traffic = route.naming().getTraffic();
        String standingName = traffic.hasStandingCalls()
                ? standingCalls.findStandingName(callName.get(), traffic, hasServedFaults)
                : null;
        boolean isStanding = standingName != null;
        boolean isWebSocket = WebSocketFramer.isUpgrade(request);
        for (TraceContext context : (isStanding || isWebSocket) ? List.<TraceContext>of() : contexts) {
            RemovedRun run = removedRuns.get(context.getKey());
            if (run != null) {
                boolean hasEndedParent = context.listParentIds()
                        .map(run.isEndedByParentId()::get)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(false);
                if ((hasEndedParent && route.naming().isEntry())
                        || isFromCrashedInstance(route, run.crashedInstances(), hasEndedParent, context, caller)) {
                    return Decision.REJECT;
                }
            }
            // A timer or a thread pool can keep the context of the request that started it.
            if (run != null && exclusiveRun != null && exclusiveRun.isIdentifiedBy(request, body)) {
                return decideStaleRequest(route, caller, request, callName.get(), exclusiveRun);
            }
            if (run != null && hasLastingFault(run.faults())) {
                // A rejection would keep a queue's consumer retrying during later runs.
                recoveredRunIds.add(run.id());
                return Decision.PASS_THROUGH;
            }
            if (run != null) {
                if (lateCalls.size() < MAX_LATE_CALL_COUNT) {
                    Duration delay = Duration.ofNanos(time.getNanos() - run.lastEventNanos());
                    lateCalls.add(new LateCall(run.id(), run.faults(), callName.get(), route.instance(), delay));
                }
                return Decision.REJECT;
            }
        }
        for (String instance : listBlockedCallers(route.naming(), request, isStanding)) {
            if (isAnyCaller(List.of(instance), caller, unknown -> recordUnknownSender(route, caller, unknown))) {
                isolation.addDisconnectedCaller(instance, caller);
                return Decision.REJECT;
            }
        }
        // The messages of a WebSocket or a standing call get their faults whether or not its handshake belongs to a
        // run.
        String untracedName = null;
        if (!isWebSocket && contexts.stream().noneMatch(context -> outsideTraces.containsKey(context.getKey()))) {
            if (!route.naming().isIgnored(request.method().name(), request.uri())) {
                untracedName = Objects.requireNonNullElseGet(standingName, callName);
            } else if (!runsByKey.isEmpty()) {
                route.naming().recordBypass(request.method().name(), request.uri());
            }
        }
        if (untracedName != null && !isStanding) {
            // Any active run may have lost its context.
            runsByKey.values().forEach(run -> run.recordUntracedCall(callName.get()));
        }
        if (route.naming().isEntry()) {
            contexts.forEach(context -> rememberTrace(outsideTraces, context.getKey(), true));
        }
        return exclusiveRun != null && exclusiveRun.plan.faults().contains(new Fault(FaultKind.HANG, route.instance()))
                ? new Decision(Injection.of(Injection.Action.DROP_REQUEST), null, exclusiveRun)
                : new Decision(Injection.NONE, null, null, untracedName);
    }

    /** Makes {@code request}, which has the id of {@code run} and the trace context of an earlier one, an attempt of {@code run}. */
    private Decision decideStaleRequest(Route route, Channel caller, HttpRequest request, String callName, Run run) {
        if (hasCrashedProcess(route, run, caller)) {
            return Decision.REJECT;
        }
        Decision decision = run.decideRequest(List.of(), callName, route.instance(), request);
        Attempt attempt = decision.attempt();
        if (attempt != null) {
            List<TraceContext> contexts = TraceContext.parseAll(request.headers()).stream()
                    .map(stale -> new TraceContext(stale.format(), run.getTraceId(), "", "", stale.flags()))
                    .toList();
            TraceFormat.writeChildContexts(route.naming().getTraffic(), request, contexts, attempt);
        }
        return decision;
    }

    /** The trace context points to a crashed instance also if a healthy consumer has got it with a job. */
    private boolean isFromCrashedInstance(
            Route route, Set<String> crashedInstances, boolean hasCrashedParent, TraceContext context, Channel caller) {
        if (!hasCrashedParent && !hasTag(context, crashedInstances)) {
            return false;
        }
        List<String> unknownInstances = new ArrayList<>();
        if (isAnyCaller(crashedInstances, caller, unknownInstances::add)) {
            return true;
        }
        // A job reaches its consumer in a message without a trace id.
        if (hasUntracedMessages()) {
            unknownInstances.forEach(unknown -> recordUnknownSender(route, caller, unknown));
        }
        return crashedInstances.isEmpty() || !unknownInstances.isEmpty();
    }

    private static boolean hasTag(TraceContext context, Set<String> instances) {
        return instances.stream()
                .anyMatch(
                        instance -> context.traceId().equals(TraceContext.formatTaggedId(context.traceId(), instance)));
    }

    /** Decides about a call whose trace context says nothing about its caller. */
    private boolean hasCrashedProcess(Route route, Run run, Channel caller) {
        return isAnyCaller(run.listCrashedInstances(), caller, unknown -> recordUnknownSender(route, caller, unknown));
    }

    /** The crash of a callee closes its connections. Their callers can then no longer be looked up, and their requests have no effect. */
    private void recordUnknownSender(Route route, Channel caller, String crashedInstance) {
        if (caller.isActive()
                || instances.stream().noneMatch(proxy -> proxy.isCrashed() && proxy.route.equals(route))) {
            route.naming().getTraffic().recordUnknownSender(crashedInstance, caller, exclusiveRun);
        }
    }

    /**
     * Returns whether one of {@code candidates} is known to have opened {@code caller}. If none is, {@code unknownListener} receives those
     * that may have. A database sends nothing of its own accord.
     */
    boolean isAnyCaller(Collection<String> candidates, Channel caller, Consumer<String> unknownListener) {
        List<String> unknownInstances = new ArrayList<>();
        for (String candidate : candidates) {
            Boolean isCaller =
                    callerCache.lookUpCaller(candidate, caller).join().orElse(null);
            if (Boolean.TRUE.equals(isCaller)) {
                return true;
            }
            if (isCaller == null
                    && instances.stream()
                            .noneMatch(proxy ->
                                    proxy.isDatabase && proxy.route.instance().equals(candidate))) {
                unknownInstances.add(candidate);
            }
        }
        unknownInstances.forEach(unknownListener);
        return false;
    }

    public void setCallerLookup(CallerLookup lookup) {
        callerCache = new CallerCache(lookup);
    }

    CallerCache getCallerCache() {
        return callerCache;
    }

    private static <T> void rememberTrace(Map<String, T> traces, String key, T value) {
        traces.put(key, value);
        if (traces.size() > MAX_REMEMBERED_TRACES) {
            traces.remove(traces.keySet().iterator().next());
        }
    }

    /** Starts all {@code transitions} before it waits for any. */
    private static void awaitAll(Stream<CompletableFuture<Void>> transitions) {
        transitions.toList().forEach(CompletableFuture::join);
    }
}
