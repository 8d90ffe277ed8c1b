package org.ldfi.targets.services.proxy;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2GoAwayFrame;
import io.netty.handler.codec.http2.Http2ResetFrame;
import io.netty.util.ReferenceCountUtil;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Forwards the responses of an {@link HttpRelay}, and the end of the instance's connection or stream. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel, which channelInactive handles.
final class ResponseRelay extends ChannelInboundHandlerAdapter {
    private final HttpRelay relay;
    private final Channel caller;
    private final CallerOutput output;

    /** Set if the instance reset the connection or stream. */
    private @Nullable Long resetCode;

    ResponseRelay(HttpRelay relay) {
        this.relay = relay;
        this.caller = relay.caller;
        this.output = relay.output;
    }

    /** Returns whether the decoder refused the bytes of {@code head}, as opposed to missing the rest of them. */
    static boolean isMalformed(HttpMessage head) {
        return head.decoderResult().cause() instanceof IllegalArgumentException;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        Exchange current = relay.exchange;
        // Netty's decoder ends a body without a length at any close, so after a reset it would look complete.
        boolean isCutOff = resetCode != null && !relay.isStream;
        if (!isCutOff
                && current != null
                && current.action.isForwarded()
                && !current.isResponseEnded
                && message instanceof HttpObject part
                && part.decoderResult().isSuccess()) {
            forwardPart(current, part);
            context.channel().config().setAutoRead(output.canAcceptMore());
            return;
        }
        if (message instanceof HttpResponse head && isMalformed(head) && current != null && !current.isResponseEnded) {
            relay.instance.registry.recordProblem(ProxyProblem.ofUnknownProtocol(relay.instance.route.instance()));
        }
        ReferenceCountUtil.release(message);
        context.close();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        caller.flush();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        // This event can fire inside a write, so forwarding continues in a later task.
        context.executor().execute(relay::forwardRequests);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof Http2ResetFrame reset) {
            resetCode = reset.errorCode();
        } else if (event instanceof Http2GoAwayFrame) {
            // Netty reports GOAWAY to the streams that the instance has not processed.
            resetCode = Http2Error.REFUSED_STREAM.code();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        resetCode = Http2Error.INTERNAL_ERROR.code();
        context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        // A stream that closes with its last frame gets no channelReadComplete.
        caller.flush();
        Exchange current = relay.exchange;
        boolean isCutOff = current != null && current.action.isForwarded() && !current.isResponseEnded;
        Runnable onDelivery = () -> {};
        if (current != null && isCutOff) {
            current.isResponseEnded = true;
            relay.injector.prepareOutput(current);
            current.updateAttempt(attempt -> attempt.recordHandlerEnd(Attempt.CLOSED));
            onDelivery = () -> current.updateAttempt(Attempt::recordDelivery);
            relay.injector.endConnectionIfInjected(current);
        }
        if (current != null && current.streamFaults != null && current.streamFaults.isSilenced()) {
            return;
        }
        if (!relay.isStream) {
            output.endOutput(() -> closeConnection(current), onDelivery);
        } else if (isCutOff || resetCode != null) {
            output.endOutput(() -> closeStream(context.channel()), onDelivery);
        }
        relay.forwardRequests();
    }

    private void closeConnection(@Nullable Exchange current) {
        if (resetCode != null) {
            Channels.reset(caller, resetCode);
        } else if (current != null && !current.isRequestEnded && !((DuplexChannel) caller).isInputShutdown()) {
            // A close with unread bytes is a reset, which could destroy a response that was sent before the request
            // ended.
            Channels.shutDownOutput(caller);
        } else {
            caller.close();
        }
    }

    private void closeStream(Channel upstream) {
        if (resetCode != null) {
            Channels.reset(caller, resetCode);
        } else if (upstream.parent().isActive()) {
            // The stream could not be opened, as after a GOAWAY.
            Channels.reset(caller, Http2Error.REFUSED_STREAM.code());
        } else {
            Channels.closeAbruptly(caller.parent());
        }
    }

    private void forwardPart(Exchange current, HttpObject part) {
        HttpResponse head = part instanceof HttpResponse newHead ? newHead : Objects.requireNonNull(current.response);
        current.response = head;
        boolean isEnd = part instanceof LastHttpContent;
        boolean isUpgrade = !relay.isStream && current.isUpgrade(head);
        boolean isHttp2Upgrade = isUpgrade && head.headers().containsValue(HttpHeaderNames.UPGRADE, "h2c", true);
        if (isHttp2Upgrade || (!isUpgrade && head.status().codeClass() == HttpStatusClass.INFORMATIONAL)) {
            output.writePart(part, () -> {});
            if (isEnd && isHttp2Upgrade) {
                replaceHandlers(() -> Http2Bridge.upgradeChannels(
                        relay.instance, caller, relay.upstream, current, current.upgradeSettings));
            }
            return;
        }
        relay.injector.prepareOutput(current);
        current.recordResponsePart(part);
        HttpObject arrivingPart = current.filterPart(part, false);
        if (arrivingPart != null) {
            forwardFinalPart(current, head, arrivingPart, isUpgrade);
        }
    }

    private void forwardFinalPart(Exchange current, HttpResponse head, HttpObject part, boolean isUpgrade) {
        boolean isEnd = part instanceof LastHttpContent;
        Attempt attempt = current.decision.attempt();
        if (isEnd && attempt != null && head.status().codeClass() == HttpStatusClass.SUCCESS) {
            relay.instance.route.naming().getTraffic().recordFiniteCall(attempt.position.callName());
        }
        if (part instanceof HttpResponse && attempt != null && BodyFramers.createFramer(head.headers()) != null) {
            StreamFaults.watchOpenStream(relay.instance, current, attempt);
        }
        if (part instanceof HttpResponse
                && attempt != null
                && attempt.position.path().isEmpty()
                && !relay.isStream
                && !isUpgrade) {
            // If ldfi's own client reused its connection, it could meet the entry service's idle timeout and fail a
            // run.
            head.headers().set(HttpHeaderNames.CONNECTION, "close");
        }
        if (current.action.endsConnection()) {
            relay.injector.cutResponse(current, head, part);
            ReferenceCountUtil.release(part);
            return;
        }
        Run run = current.decision.run();
        boolean stalls = current.action == Injection.Action.STALL_RESPONSE
                && part instanceof HttpResponse
                && !isEnd
                && current.hasResponseBody(head.status())
                && HttpUtil.getContentLength(head, -1L) != 0;
        output.writePart(
                part, current.isResultPart(part) ? () -> current.updateAttempt(Attempt::recordDelivery) : () -> {});
        if (stalls && run != null) {
            output.discardOutput(run);
        }
        if (isEnd && isUpgrade && output.isTransparent()) {
            Tunnel.Filter filter = WebSocketFramer.isUpgrade(head)
                    ? new WebSocketFaults(relay.instance, caller, attempt == null)
                    : new ByteStreamFaults(relay.instance, caller);
            replaceHandlers(() -> Tunnel.connectChannels(caller, relay.upstream, filter));
        } else if (isEnd) {
            relay.forwardRequests();
        }
    }

    /** Replaces the HTTP/1.1 handlers of both channels. A decoder that is removed passes on the bytes that it holds. */
    private void replaceHandlers(Runnable installer) {
        caller.flush();
        if (!caller.isActive()) {
            return;
        }
        HttpServerCodec serverCodec = caller.pipeline().get(HttpServerCodec.class);
        HttpClientCodec clientCodec = relay.upstream.pipeline().get(HttpClientCodec.class);
        serverCodec.removeOutboundHandler();
        clientCodec.removeOutboundHandler();
        caller.pipeline().remove(relay);
        relay.upstream.pipeline().remove(this);
        installer.run();
        caller.pipeline().remove(serverCodec);
        relay.upstream.pipeline().remove(clientCodec);
        caller.config().setAutoRead(true);
    }
}
