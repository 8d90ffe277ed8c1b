package org.ldfi.targets.http.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;

/**
 * Applies the faults of the exclusive run to one connection whose messages carry no trace id, so that all of them belong
 * to that run. A subclass finds the messages, and decides about each before its last byte is forwarded.
 */
abstract class ConnectionFaults implements Tunnel.Filter {
    final InstanceProxy instance;
    private final Channel caller;
    /** A stream that has lost bytes cannot go on, so it stays silent until its run closes it. */
    private boolean isSilenced;

    private boolean dropsCallerBytes;
    private boolean isEnding;
    private @Nullable Attempt droppedAttempt;

    /** {@code isStanding} says whether the connection was opened for no request of a run. */
    ConnectionFaults(InstanceProxy instance, Channel caller, boolean isStanding) {
        this.instance = instance;
        this.caller = caller;
        instance.standingConnections.addConnection(caller, isStanding);
    }

    /** Consumes {@code bytes}, and returns how many of them precede a message that does not arrive. */
    abstract int readBytes(ByteBuf bytes, boolean isFromCaller, @Nullable Run run);

    @Override
    public final int countForwardedBytes(ByteBuf bytes, boolean isFromCaller) {
        Run run = instance.registry.getExclusiveRun();
        String name = instance.route.instance();
        if (run != null && !isSilenced && run.plan.faults().contains(new Fault(FaultKind.HANG, name))) {
            discardMessages(run, true);
            // A caller may not get past its handshake, so any bytes count as the attempt that the hang met.
            run.recordHang(name);
        }
        if (isEnding || instance.isDown() || (isFromCaller ? dropsCallerBytes : isSilenced)) {
            return 0;
        }
        return isSilenced ? bytes.readableBytes() : readBytes(bytes.slice(), isFromCaller, run);
    }

    /**
     * Returns the attempt of a message, or null if it is none.
     *
     * @param sample the start of the message, by whose words polls are recognized; null for an unknown protocol
     */
    final @Nullable Attempt beginAttempt(@Nullable Run run, String callName, @Nullable String sample) {
        CallNaming naming = instance.route.naming();
        String text =
                sample == null ? callName : callName + " " + CommandNames.extractWords(Secrets.maskSecrets(sample));
        if (sample != null && naming.isIgnored(text)) {
            if (run != null) {
                naming.recordBypass("", text);
            }
            return null;
        }
        if (run == null) {
            instance.registry.recordIdleCommand(callName, text);
            return null;
        }
        recordPending(run, callName);
        // In an unknown protocol, handshakes and heartbeats would shift the numbers.
        return run.recordCommand(instance.route.instance(), callName, sample != null && naming.isOrdered(callName));
    }

    /** Notes that a message named {@code callName} belongs to {@code run}. */
    void recordPending(Run run, String callName) {}

    /** Applies the injection of {@code attempt} to its request or its response. Returns whether that message arrives. */
    final boolean applyInjection(@Nullable Attempt attempt, boolean isRequest) {
        if (attempt == null || !attempt.run.equals(instance.registry.getExclusiveRun())) {
            return true;
        }
        Injection.Action action = attempt.injection.action();
        if (action.isDrop()) {
            droppedAttempt = attempt;
            discardMessages(attempt.run, action == Injection.Action.DROP_REQUEST);
            return isRequest && !dropsCallerBytes;
        }
        if (!isRequest && action.endsConnection()) {
            isEnding = true;
            // The earlier messages of the same packet are forwarded first.
            instance.eventLoop.execute(() -> instance.endConnection(attempt.run, action, caller));
            return false;
        }
        return true;
    }

    private void discardMessages(Run run, boolean includesCallerBytes) {
        isSilenced = true;
        dropsCallerBytes = includesCallerBytes;
        Runnable closer = () -> Channels.closeAbruptly(caller);
        if (instance.route.protocol() == Protocol.TCP) {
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
