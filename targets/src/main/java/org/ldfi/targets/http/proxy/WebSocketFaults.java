package org.ldfi.targets.http.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMessage;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.InjectionPoints;

/** Makes each data message of a WebSocket an attempt. The protocol does not pair requests with replies, so neither does this. */
final class WebSocketFaults extends ConnectionFaults {
    private final WebSocketFramer callerFramer = new WebSocketFramer();
    private final WebSocketFramer instanceFramer = new WebSocketFramer();

    WebSocketFaults(InstanceProxy instance, Channel caller, boolean isStanding) {
        super(instance, caller);
        instance.standingConnections.addConnection(caller, isStanding);
        instance.hasWebSocket = true;
    }

    static boolean isWebSocketUpgrade(HttpMessage head) {
        return head.headers().containsValue(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true);
    }

    @Override
    int readBytes(ByteBuf bytes, boolean isFromCaller, @Nullable Run run) {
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
