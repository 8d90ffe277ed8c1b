package org.ldfi.targets.services.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.InjectionPoints;

/** Makes each data message of a WebSocket an attempt. The protocol does not pair requests with replies, so neither does this. */
final class WebSocketFaults extends ConnectionFaults {
    /** Later messages are no part of the handshake of an application's protocol, such as Socket.IO. */
    private static final long MAX_HANDSHAKE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final long startNanos = System.nanoTime();
    private final boolean isStanding;
    private final WebSocketFramer callerFramer = new WebSocketFramer();
    private final WebSocketFramer instanceFramer = new WebSocketFramer();

    WebSocketFaults(InstanceProxy instance, Channel caller, boolean isStanding) {
        super(instance, caller);
        this.isStanding = isStanding;
        recordHandshake();
        instance.standingConnections.addConnection(caller, isStanding);
        instance.hasWebSocket = true;
    }

    private void recordHandshake() {
        if (isStanding && System.nanoTime() - startNanos < MAX_HANDSHAKE_NANOS) {
            instance.standingConnections.recordHandshake();
        }
    }

    @Override
    int readBytes(ByteBuf bytes, boolean isFromCaller, @Nullable Run run) {
        if (run == null) {
            recordHandshake();
        }
        WebSocketFramer framer = isFromCaller ? callerFramer : instanceFramer;
        String callName = InjectionPoints.formatWebSocketName(instance.route.instance(), isFromCaller);
        for (int startIndex = 0; framer.readMessage(bytes); startIndex = bytes.readerIndex()) {
            String sample = framer.takeSample();
            Attempt attempt = framer.isReadable()
                    ? beginMessage(run, callName, sample)
                    : beginAttempt(run, MessageContent.ofOpaqueBytes(callName, sample), true);
            if (!applyInjection(attempt, isFromCaller)) {
                return startIndex;
            }
        }
        return bytes.writerIndex();
    }
}
