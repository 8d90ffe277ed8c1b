package org.ldfi.targets.services.proxy;

import io.netty.handler.codec.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Results;
import org.ldfi.targets.time.TimeSource;

/** The requests of one client under one fault set, until all the work that they caused has ended. Thread-safe. */
public final class Run {
    /** Bounds the evidence of a caller that retries without end. Further calls are forwarded and not recorded. */
    public static final int MAX_ATTEMPT_COUNT = 10_000;

    private static final int MAX_RECORDED_BODY_BYTES = 64 << 20;
    /** A message that its sender does not await can arrive this long after the run's last event. */
    private static final long EXEMPT_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    /** A poll may report a request's change within its run by chance. With this count, 14 consecutive runs must show it. */
    private static final double APERIODIC_EXPECTED_COUNT = 0.5;

    final RunPlan plan;
    final RunLog log = new RunLog();

    /** How many more bytes of requests and responses the attempts may record. */
    int remainingBodyBytes = MAX_RECORDED_BODY_BYTES;

    private final String id;
    private final TimeSource time;
    private final long startNanos;
    private final Map<String, Attempt> attemptsById = new HashMap<>();
    private final Map<String, List<Attempt>> attemptsByCallPath = new HashMap<>();
    private final Map<String, Boolean> isReceivedByStepId = new HashMap<>();
    private final Set<String> crashedInstances = new HashSet<>();
    private final List<Runnable> connectionClosers = new ArrayList<>();
    private final List<Runnable> tcpConnectionClosers = new ArrayList<>();
    private final List<Runnable> hungConnectionClosers = new ArrayList<>();
    private final List<Long> eventNanos = new ArrayList<>();
    private final List<ExemptArrival> exemptArrivals = new ArrayList<>();
    private final Map<String, Integer> causedCountsByText = new HashMap<>();
    private long lastEventNanos;
    private long stepStartNanos;
    private boolean keepsHungConnections;
    private boolean keepsTcpConnections;

    /** Whether the latest step reached its proxy late, or null if it has not reached it. */
    private @Nullable Boolean isStepLate;

    private record ExemptArrival(
            String text, long nanos, @Nullable Duration idlePeriod) {
        double computeExpectedCount(long durationNanos) {
            return idlePeriod == null ? APERIODIC_EXPECTED_COUNT : (double) durationNanos / idlePeriod.toNanos();
        }
    }

    Run(RunPlan plan, String id, TimeSource time) {
        this.time = time;
        this.startNanos = time.getNanos();
        this.id = id;
        this.plan = plan;
    }

    /** Returns a UUID, which is also the trace id. */
    public String getId() {
        return id;
    }

    /** Returns the headers that make the client's next request part of this run. */
    public synchronized Map<String, String> beginStep() {
        String stepId = TraceContext.generateId();
        isReceivedByStepId.put(stepId, false);
        stepStartNanos = time.getNanos();
        isStepLate = null;
        return TraceFormat.formatRootHeaders(getTraceId(), stepId);
    }

    /** Records that the client has its result. Returns whether the request was held up on its way to the proxy. */
    public synchronized boolean endStep() {
        eventNanos.add(time.getNanos());
        return isStepLate == null ? StallMonitor.isStall(time.getNanos() - stepStartNanos) : isStepLate;
    }

    /** Waits until no attempt has been open for {@code settleTime}. Returns false if {@code timeout} passes first. */
    public synchronized boolean awaitIdle(Duration settleTime, Duration timeout) throws InterruptedException {
        long deadlineNanos = getElapsedNanos() + timeout.toNanos();
        while (true) {
            boolean hasPending = !isIdle();
            long nowNanos = getElapsedNanos();
            long settleNanos = lastEventNanos + settleTime.toNanos() - nowNanos;
            if (!hasPending && settleNanos <= 0) {
                return true;
            }
            // The settle time may extend past the deadline, unless new events keep postponing it.
            if (hasPending ? deadlineNanos <= nowNanos : lastEventNanos > deadlineNanos) {
                return false;
            }
            time.awaitNotification(this, Duration.ofNanos(hasPending ? deadlineNanos - nowNanos : settleNanos));
        }
    }

    /** Returns what the proxies have seen so far. */
    public synchronized RunRecord getRecord() {
        return new RunRecord(log, getElapsedNanos());
    }

    /** Returns the time since the last event. */
    public synchronized Duration getIdleTime() {
        return Duration.ofNanos(getElapsedNanos() - lastEventNanos);
    }

    /** Returns whether the target or a header of {@code request}, or its {@code body}, holds the id of this run. */
    boolean isIdentifiedBy(HttpRequest request, byte[] body) {
        return Stream.concat(
                        Stream.of(request.uri(), new String(body, StandardCharsets.ISO_8859_1)),
                        request.headers().entries().stream().map(Map.Entry::getValue))
                .anyMatch(text -> text.contains(id));
    }

    String getTraceId() {
        return id.replace("-", "");
    }

    /**
     * Decides about a request with this run's trace id. A call whose parent is unknown is recorded under the root.
     *
     * @param parentIds the ids that may identify the enclosing attempt or the client's step
     */
    synchronized Decision decideRequest(List<String> parentIds, String callName, String instance, HttpRequest head) {
        Optional<Attempt> parent = findParent(parentIds);
        Optional<String> stepId =
                parentIds.stream().filter(isReceivedByStepId::containsKey).findFirst();
        if (attemptsById.size() >= MAX_ATTEMPT_COUNT) {
            log.isTruncated = true;
            return Decision.PASS_THROUGH;
        }
        if (parent.isEmpty() && stepId.isPresent()) {
            // The JDK's client silently repeats a GET or HEAD whose connection closes before the response begins.
            if (!isReceivedByStepId.replace(stepId.get(), false, true)) {
                return Decision.REJECT;
            }
            isStepLate = StallMonitor.isStall(time.getNanos() - stepStartNanos);
            Attempt.Position position = new Attempt.Position(callName, callName, "", instance, null);
            return Decision.of(addAttempt(new Attempt(this, position, Injection.NONE, head), log.clientAttempts));
        }
        // The kernel refuses such a call in an exclusive run, so it takes no number in a shared one either.
        if (!plan.isExclusive() && (plan.isCrashed(instance) || crashedInstances.contains(instance))) {
            return Decision.REJECT;
        }
        return Decision.of(beginAttempt(parent.orElse(null), callName, instance, head));
    }

    /** Returns the attempt of a message without a trace id to or from {@code instance}, or null if the message is none. */
    synchronized @Nullable Attempt recordCommand(String instance, String callName, Message command) {
        log.isTruncated |= attemptsById.size() >= MAX_ATTEMPT_COUNT;
        if (log.isTruncated || crashedInstances.contains(instance)) {
            return null;
        }
        // Bytes do not show where a reply ends, so the faults alone determine the result.
        Attempt attempt = beginAttempt(null, callName, instance, null);
        attempt.recordCommand(command);
        attempt.recordHandlerEnd(Results.OK);
        if (attempt.injection.action() == Injection.Action.FORWARD) {
            attempt.recordDelivery();
        } else if (attempt.injection.action().endsConnection()) {
            attempt.recordDisconnect();
        }
        return attempt;
    }

    /**
     * Returns the name of the exempt message {@code text}: {@code causedName} if the request causes it, or {@code extraName} if the faults
     * do. Otherwise records its arrival, and returns null.
     *
     * @param idlePeriod null if no idle system sends it
     */
    synchronized @Nullable String claimExemptMessage(
            String text, String causedName, String extraName, @Nullable Duration idlePeriod) {
        int causedCount = plan.causedCountsByText().getOrDefault(text, 0);
        int attemptCount = causedCount + plan.countExtraAttempts(text, extraName);
        int number = attemptCount == 0 ? 1 : causedCountsByText.merge(text, 1, Integer::sum);
        if (number <= attemptCount) {
            return number <= causedCount ? causedName : extraName;
        }
        if (exemptArrivals.size() < MAX_ATTEMPT_COUNT) {
            exemptArrivals.add(new ExemptArrival(text, getElapsedNanos(), idlePeriod));
        }
        return null;
    }

    /** Returns the exempt messages that arrived while the request was being served, by their text. */
    public synchronized Map<String, ExemptMessages> countExemptMessages() {
        long endNanos = lastEventNanos + EXEMPT_MARGIN_NANOS;
        return exemptArrivals.stream()
                .filter(arrival -> arrival.nanos() <= endNanos)
                .collect(Collectors.toMap(
                        ExemptArrival::text,
                        arrival -> new ExemptMessages(1, arrival.computeExpectedCount(endNanos)),
                        (earlier, later) -> new ExemptMessages(earlier.count() + 1, later.expectedCount())));
    }

    /** Records one attempt for all that is sent to the hung, plain TCP service {@code instance}. */
    synchronized void recordHang(String instance) {
        String callName = InjectionPoints.formatByteStreamName(instance);
        if (!attemptsByCallPath.containsKey(callName)) {
            beginAttempt(null, callName, instance, null).recordGaveUp();
        }
    }

    private Attempt beginAttempt(
            @Nullable Attempt parent, String callName, String instance, @Nullable HttpRequest head) {
        String prefix = parent == null || parent.position.path().isEmpty() ? "" : parent.position.path() + "/";
        List<Attempt> earlierAttempts = attemptsByCallPath.computeIfAbsent(prefix + callName, key -> new ArrayList<>());
        if (!earlierAttempts.isEmpty()) {
            earlierAttempts.get(earlierAttempts.size() - 1).notifyAbandoned();
        }
        String name = callName + "@" + (earlierAttempts.size() + 1);
        Attempt.Position position = new Attempt.Position(
                callName, name, prefix + name, instance, parent == null ? null : parent.position.instance());
        List<Fault> faults = plan.findFaults(position);
        log.firedFaults.addAll(faults);
        Injection injection =
                Injection.combineFaults(faults, plan.isCrashed(instance) || crashedInstances.contains(instance));
        Attempt attempt = new Attempt(this, position, injection, head);
        earlierAttempts.add(attempt);
        return addAttempt(attempt, parent == null ? log.orphans : parent.children);
    }

    private Attempt addAttempt(Attempt attempt, List<Attempt> siblings) {
        attemptsById.put(attempt.id, attempt);
        siblings.add(attempt);
        return attempt;
    }

    /** Returns the instances that have crashed in mid-run. Their processes are alive, but must have no further effect. */
    synchronized Set<String> listCrashedInstances() {
        return Set.copyOf(crashedInstances);
    }

    /** Returns whether the enclosing attempt that {@code parentIds} identify is on an instance that has crashed. */
    synchronized boolean hasCrashedParent(List<String> parentIds) {
        return findParent(parentIds)
                .filter(parent -> crashedInstances.contains(parent.position.instance()))
                .isPresent();
    }

    /** Returns whether {@code parentIds} identify an enclosing attempt or a step of the client. */
    synchronized boolean hasParent(List<String> parentIds) {
        return findParent(parentIds).isPresent() || parentIds.stream().anyMatch(isReceivedByStepId::containsKey);
    }

    private Optional<Attempt> findParent(List<String> parentIds) {
        return parentIds.stream()
                .map(attemptsById::get)
                .filter(Objects::nonNull)
                .findFirst();
    }

    /** Records that {@code instance} has crashed in mid-run, which ends all that it was serving. */
    synchronized void recordCrash(String instance) {
        crashedInstances.add(instance);
        for (Attempt attempt : attemptsById.values()) {
            if (attempt.position.instance().equals(instance)) {
                attempt.recordDisconnect();
                attempt.recordHandlerEnd(Results.INSTANCE_CRASHED);
            }
        }
    }

    /** Adds the closer of a connection or stream that a fault has disturbed, which later runs must not use. */
    synchronized void addConnectionCloser(Runnable closer) {
        connectionClosers.add(closer);
    }

    /** As {@link #addConnectionCloser}, for a connection to a plain TCP service. */
    synchronized void addTcpConnectionCloser(Runnable closer) {
        tcpConnectionClosers.add(closer);
    }

    /**
     * Leaves the connections open on which a caller awaits a dropped message, as a network does, until {@link #closeHungConnections}. The end
     * of a hang or a partition still closes them, since it would deliver or refuse that message.
     */
    public synchronized void keepHungConnections(boolean includesTcp) {
        keepsHungConnections = plan.faults().faults().stream()
                .noneMatch(fault -> fault.kind() == FaultKind.HANG || fault.kind() == FaultKind.PARTITION);
        keepsTcpConnections = keepsHungConnections && includesTcp;
    }

    /** Adds the {@code closer} of a connection on which a caller awaits a dropped message. */
    synchronized void addHungConnectionCloser(Runnable closer) {
        (keepsHungConnections ? hungConnectionClosers : connectionClosers).add(closer);
    }

    synchronized boolean keepsTcpConnections() {
        return keepsTcpConnections;
    }

    public void closeHungConnections() {
        takeClosers(hungConnectionClosers).forEach(Runnable::run);
    }

    /** Returns the closers of plain TCP connections, or of the others, that were added since the last call. */
    List<Runnable> takeConnectionClosers(boolean isTcp) {
        return takeClosers(isTcp ? tcpConnectionClosers : connectionClosers);
    }

    private synchronized List<Runnable> takeClosers(List<Runnable> pendingClosers) {
        List<Runnable> closers = List.copyOf(pendingClosers);
        pendingClosers.clear();
        return closers;
    }

    /**
     * Returns true for the ids whose requests are no late work: the client's steps, and the attempts on crashed instances.
     * Returns false for their other children, since B3 also passes the id of a grandparent on.
     */
    synchronized Map<String, Boolean> classifyParents() {
        Map<String, Boolean> isEndedById = new HashMap<>();
        isReceivedByStepId.keySet().forEach(stepId -> isEndedById.put(stepId, true));
        log.clientAttempts.forEach(attempt -> isEndedById.put(attempt.id, false));
        for (Attempt attempt : attemptsById.values()) {
            if (crashedInstances.contains(attempt.position.instance())) {
                isEndedById.put(attempt.id, true);
                attempt.children.forEach(child -> isEndedById.putIfAbsent(child.id, false));
            }
        }
        return isEndedById;
    }

    synchronized boolean hasOpenStep() {
        return log.clientAttempts.stream().anyMatch(Attempt::isOpen);
    }

    synchronized boolean hasWorkingHandler() {
        return attemptsById.values().stream().anyMatch(Attempt::isHandlerWorking);
    }

    synchronized boolean isIdle() {
        return attemptsById.values().stream().noneMatch(Attempt::isOpen);
    }

    synchronized void recordUntracedCall(String callName) {
        if (log.untracedCalls.size() < MAX_ATTEMPT_COUNT) {
            log.untracedCalls.add(callName);
        }
    }

    synchronized void recordUnreachable(String instance) {
        log.unreachableInstance = instance;
    }

    /** Returns the value of {@link TimeSource#getNanos} at the last event. */
    synchronized long getLastEventNanos() {
        return startNanos + lastEventNanos;
    }

    /** Returns the time of a new event since the start of the run. No two events have the same time. */
    synchronized long recordEvent() {
        lastEventNanos = Math.max(lastEventNanos + 1, getElapsedNanos());
        eventNanos.add(startNanos + lastEventNanos);
        notifyAll();
        return lastEventNanos;
    }

    /** Returns the value of {@link TimeSource#getNanos} at each event. */
    synchronized List<Long> listEventNanos() {
        return List.copyOf(eventNanos);
    }

    private long getElapsedNanos() {
        return time.getNanos() - startNanos;
    }
}
