package org.ldfi.targets.services.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;

/**
 * Applies the faults of the exclusive run to one connection whose messages carry no trace id, so that all of them belong
 * to that run. A subclass finds the messages, and decides about each before its last byte is forwarded.
 */
abstract class ConnectionFaults implements Tunnel.Filter {
    /** Ends the name of a request's message that a poll sends too, so that it shifts the number of no other. */
    private static final String POLLED_SUFFIX = ".polled";
    /** Precedes 16 bits of the text's hash in the name of a ping, session setting or poll that faults cause. */
    private static final String EXTRA_INFIX = ".extra-";

    /** Spares the lookups of connections for one command. It is shorter than the quiet time that a run awaits after a handshake. */
    private static final long CALLER_LOOKUP_DELAY_MS = 100;

    final InstanceProxy instance;
    private final Channel caller;
    /** The instances that have been looked up, and are not known to be the caller. */
    private final Set<String> otherInstances = new HashSet<>();
    /** Those of {@link #otherInstances} that may still be the caller. */
    private final Set<String> unknownInstances = new HashSet<>();

    /** Null for an HTTP exchange, whose relay passes a close of the caller on. */
    private @Nullable Channel upstream;

    /** The caller, if it stays connected during its crashes. */
    private @Nullable String connectedCaller;

    private @Nullable String crashedCaller;
    private boolean isReadingCaller;
    private boolean hasFilledBuffer;
    /** A stream that has lost bytes cannot go on, so it stays silent until its run closes it. */
    private boolean isSilenced;

    private boolean dropsCallerBytes;
    private boolean isEnding;
    private @Nullable Attempt droppedAttempt;
    /** The run that leaves this connection open and silent. The next command of the caller resets it, as a peer without its state does. */
    private @Nullable Run hungRun;

    /** The caller's instance, or an empty string; null until its lookup has begun. */
    private @Nullable CompletableFuture<String> callerInstance;

    private boolean hasSubscribed;
    /** The run of the first subscription, whose messages race with the lookup of the {@link #callerInstance}. */
    private @Nullable Run subscriptionRun;

    ConnectionFaults(InstanceProxy instance, Channel caller) {
        this.instance = instance;
        this.caller = caller;
    }

    /** Consumes {@code bytes}, and returns how many of them precede a message that does not arrive. */
    abstract int readBytes(ByteBuf bytes, boolean isFromCaller, @Nullable Run run);

    @Override
    public final CompletableFuture<?> startLookups() {
        return CompletableFuture.allOf(lookUpCaller(), instance.getDisconnection());
    }

    /** Returns a future that completes when {@link #disconnectCrashedCaller} would not block. */
    final CompletableFuture<Void> lookUpCaller() {
        return instance.lookUpCallers(
                isEnding || instance.isDown()
                        ? Set.of()
                        : instance.registry.getIsolation().listCrashedInstances(),
                caller);
    }

    @Override
    public final int countForwardedBytes(ByteBuf bytes, boolean isFromCaller) {
        Run run = instance.registry.getExclusiveRun();
        String name = instance.route.instance();
        isReadingCaller = isFromCaller;
        hasFilledBuffer = !bytes.isWritable();
        if (isFromCaller && hungRun != null && !hungRun.equals(run)) {
            Channels.closeAbruptly(caller);
            return 0;
        }
        if (run != null && !isSilenced && run.plan.faults().contains(new Fault(FaultKind.HANG, name))) {
            discardMessages(run, true);
            // A caller may not get past its handshake, so any bytes count as the attempt that the hang met.
            run.recordHang(name);
        }
        if (!isEnding && !instance.isDown()) {
            disconnectCrashedCaller();
        }
        if (crashedCaller != null && isFromCaller) {
            instance.registry.getIsolation().recordBlockedBytes(crashedCaller);
        }
        if (isEnding
                || instance.isDown()
                || (isFromCaller ? dropsCallerBytes : isSilenced && !awaitsEarlierReply(run))) {
            return 0;
        }
        return isSilenced && isFromCaller ? bytes.readableBytes() : readBytes(bytes.slice(), isFromCaller, run);
    }

    /** Returns whether a command that precedes the one with a fault of {@code run} still awaits its reply. */
    boolean awaitsEarlierReply(@Nullable Run run) {
        return false;
    }

    /** Returns whether {@code attempt} is a command that its instance answers at once, so that its caller can have a timeout for it. */
    boolean awaitsPromptReply(Attempt attempt) {
        return false;
    }

    /** Returns whether the latest bytes end where the receive buffer did, so that the sender may have written more with them. */
    final boolean hasFilledBuffer() {
        return hasFilledBuffer;
    }

    /** Returns whether the caller may keep this connection between requests. */
    boolean isStanding() {
        return true;
    }

    /** Returns whether the latest bytes are from the caller. */
    final boolean isReadingCaller() {
        return isReadingCaller;
    }

    /**
     * Disconnects the caller if it has crashed. The instance sees a close, which ends its session and locks. The caller's process sees
     * silence, so that it does not keep reconnecting.
     */
    final void disconnectCrashedCaller() {
        CrashIsolation isolation = instance.registry.getIsolation();
        for (String candidate : isolation.listCrashedInstances()) {
            if (crashedCaller == null
                    && otherInstances.add(candidate)
                    && instance.registry.isAnyCaller(List.of(candidate), caller, unknownInstances::add)) {
                if (instance.route
                        .naming()
                        .getTraffic()
                        .instancesWithoutRecovery
                        .contains(candidate)) {
                    connectedCaller = candidate;
                    return;
                }
                crashedCaller = candidate;
                instance.hasLostConnection = true;
                isEnding = true;
                isolation.addDisconnectedCaller(candidate, caller);
                Channels.closeAbruptly(upstream == null ? caller : upstream);
            }
        }
    }

    /** Records that the caller has subscribed. All subscribers get equal messages, which only their instances tell apart. */
    final void recordSubscription(@Nullable Run run) {
        if (!hasSubscribed) {
            hasSubscribed = true;
            subscriptionRun = run;
            findCallerInstance();
        }
    }

    private void findCallerInstance() {
        if (callerInstance == null && caller.isActive()) {
            callerInstance = instance.registry.getCallerCache().findCaller(caller);
        }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // A timer has no result.
    public final void setUpstream(Channel channel) {
        upstream = channel;
        instance.eventLoop.schedule(this::findCallerInstance, CALLER_LOOKUP_DELAY_MS, TimeUnit.MILLISECONDS);
        instance.addConnection(this, caller.closeFuture());
    }

    /** Returns the attempt of a message that has no reply and starts with {@code sample}, or null if it is none. */
    final @Nullable Attempt beginMessage(@Nullable Run run, String callName, String sample) {
        return beginAttempt(
                run, MessageContent.ofValues(callName, encodeIds(callName, sample)), containsRunId(sample, run));
    }

    /** Returns {@code sample} with numbers for the {@link RandomIds} of the messages named {@code callName}. */
    final String encodeIds(String callName, String sample) {
        return instance.route
                .naming()
                .getTraffic()
                .randomIds
                .encodeIds(callName, sample, !instance.registry.hasServedRequest());
    }

    /**
     * Returns the attempt of a message, or null if it is none.
     *
     * @param isWorkOfRun whether the message is known to serve {@code run}, even if it looks like background traffic
     */
    final @Nullable Attempt beginAttempt(@Nullable Run run, MessageContent content, boolean isWorkOfRun) {
        return beginAttempt(run, content, isWorkOfRun, true);
    }

    private @Nullable Attempt beginAttempt(
            @Nullable Run run, MessageContent content, boolean isWorkOfRun, boolean mayBeCaused) {
        CallNaming naming = instance.route.naming();
        TrafficProfile traffic = naming.getTraffic();
        boolean isIgnored = naming.isIgnored(content.text());
        if (!isIgnored && !isWorkOfRun && mayBeCaused && instance.registry.detectCursor(content, traffic)) {
            traffic.markVarying(content);
        }
        String pollText = isIgnored || isWorkOfRun ? null : traffic.findBackgroundText(content);
        if (run == null) {
            instance.registry.recordIdleArrival(pollText == null ? content.text() : pollText, traffic);
            if (!isIgnored && pollText == null) {
                instance.registry.recordIdleCommand(content);
            }
            return null;
        }
        if (!isIgnored && pollText == null) {
            return recordCommand(run, content.callName(), content);
        }
        Attempt attempt = pollText != null && mayBeCaused
                ? beginExemptMessage(run, content, pollText, POLLED_SUFFIX, traffic.getPeriod(pollText, true))
                : null;
        if (attempt != null) {
            return attempt;
        }
        naming.recordBypass("", content.text());
        if (!isIgnored) {
            traffic.recordBypass(content);
        }
        return null;
    }

    /** As {@link #beginAttempt}, for the reply to a command that is no attempt. If the request had caused a poll, its command would be one. */
    final @Nullable Attempt beginReply(@Nullable Run run, MessageContent content, boolean isWorkOfRun) {
        return beginAttempt(run, content, isWorkOfRun, false);
    }

    /** Returns the attempt of a poll's reply that differs from the previous one only in values, or null unless each run changes them. */
    final @Nullable Attempt beginChangedValues(@Nullable Run run, MessageContent content) {
        CallNaming naming = instance.route.naming();
        if (run == null && !instance.registry.hasServedRequest()) {
            naming.getTraffic().changingReplyTexts.add(content.text());
        }
        return run != null
                        && !naming.isIgnored(content.text())
                        && !naming.getTraffic().changingReplyTexts.contains(content.text())
                ? beginExemptMessage(run, content, content.text(), POLLED_SUFFIX, null)
                : null;
    }

    static boolean isPolled(Attempt attempt) {
        String callName = attempt.position.callName();
        return callName.contains(POLLED_SUFFIX) || callName.contains(EXTRA_INFIX);
    }

    /** Returns the attempt of a ping, session setting or poll with {@code text}, or null unless the request or the faults of {@code run} cause it. */
    private @Nullable Attempt beginExemptMessage(
            Run run, MessageContent content, String text, String suffix, @Nullable Duration idlePeriod) {
        String extraName = content.callName() + EXTRA_INFIX + HexFormat.of().toHexDigits((short) text.hashCode());
        String callName = run.claimExemptMessage(text, content.callName() + suffix, extraName, idlePeriod);
        return callName == null ? null : recordCommand(run, callName, content);
    }

    /** Returns the attempt of a ping or a session setting, or null unless each run of the experiment sends it. */
    final @Nullable Attempt beginPoolCommand(@Nullable Run run, MessageContent content) {
        TrafficProfile traffic = instance.route.naming().getTraffic();
        if (run == null) {
            instance.registry.recordIdleArrival(content.text(), traffic);
            return null;
        }
        return instance.route.naming().isIgnored(content.text())
                ? null
                : beginExemptMessage(run, content, content.text(), "", traffic.getPeriod(content.text(), false));
    }

    private @Nullable Attempt recordCommand(Run run, String callName, MessageContent content) {
        CallNaming naming = instance.route.naming();
        // An instance that is down from the start gets work only through a delivery.
        Set<String> crashedInstances = isReadingCaller
                ? run.listCrashedInstances()
                : instance.registry.getIsolation().listCrashedInstances();
        crashedInstances.stream()
                .filter(unknownInstances::contains)
                .forEach(unknown -> naming.getTraffic().recordUnknownSender(unknown, caller, run));
        if (connectedCaller != null && crashedInstances.contains(connectedCaller)) {
            naming.getTraffic().recordUnenforcedCrash(connectedCaller);
        }
        String callerName = callerInstance == null ? "" : callerInstance.getNow("");
        Message command = Message.ofCommand(
                content, callerName, hasSubscribed && !isReadingCaller && !run.equals(subscriptionRun));
        return run.recordCommand(instance.route.instance(), naming.formatCommandName(callName, command), command);
    }

    static boolean containsRunId(String sample, @Nullable Run run) {
        return run != null && (sample.contains(run.getId()) || sample.contains(TraceContext.toKey(run.getTraceId())));
    }

    /** Applies the injection of {@code attempt} to its request or its response. Returns whether that message arrives. */
    final boolean applyInjection(@Nullable Attempt attempt, boolean isRequest) {
        if (attempt == null || !attempt.run.equals(instance.registry.getExclusiveRun())) {
            return true;
        }
        Injection.Action action = attempt.injection.action();
        if (action.isDrop() || action == Injection.Action.STALL_RESPONSE) {
            droppedAttempt = attempt;
            if (isRequest && !hasSubscribed && awaitsPromptReply(attempt) && attempt.run.keepsTcpConnections()) {
                hungRun = attempt.run;
            }
            discardMessages(attempt.run, action == Injection.Action.DROP_REQUEST);
            return isRequest && !dropsCallerBytes;
        }
        if (!isRequest && action.endsConnection()) {
            isEnding = true;
            instance.hasLostConnection = true;
            // The earlier messages of the same packet are forwarded first.
            instance.eventLoop.execute(() -> endConnection(attempt.run, action));
            return false;
        }
        return true;
    }

    void endConnection(Run run, Injection.Action action) {
        instance.endConnection(run, action, caller);
    }

    private void discardMessages(Run run, boolean includesCallerBytes) {
        isSilenced = true;
        instance.hasLostConnection = true;
        dropsCallerBytes = includesCallerBytes;
        Runnable closer = () -> Channels.closeAbruptly(caller);
        if (hungRun != null) {
            run.addHungConnectionCloser(closer);
        } else if (instance.route.protocol() == Protocol.TCP) {
            run.addTcpConnectionCloser(closer);
        } else {
            run.addConnectionCloser(closer);
        }
    }

    @Override
    public void handleCallerEnd() {
        if (droppedAttempt != null) {
            droppedAttempt.recordGaveUp();
        }
    }

    @Override
    public final boolean isSilenced() {
        return isSilenced || isEnding || instance.isDown();
    }
}
