package org.ldfi.targets.services.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds the bytes of a connection until its protocol is known. Its removal passes them to the next handler. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing has no failure to handle.
final class PendingBytes extends ByteToMessageDecoder {
    private static final int SAMPLE_LENGTH = 4;

    private Consumer<String> sampleListener = sample -> {};
    private @Nullable Channel peer;

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> output) {
        reportSample(bytes);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        if (peer != null) {
            peer.close();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
        super.userEventTriggered(context, event);
        if (event instanceof ChannelInputShutdownEvent && !context.isRemoved()) {
            context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private void reportSample(ByteBuf bytes) {
        if (bytes.readableBytes() >= SAMPLE_LENGTH) {
            sampleListener.accept(bytes.toString(bytes.readerIndex(), SAMPLE_LENGTH, StandardCharsets.ISO_8859_1));
        }
    }

    void watchBytes(Channel newPeer, Consumer<String> listener) {
        peer = newPeer;
        sampleListener = listener;
        reportSample(internalBuffer());
    }

    void removeListener() {
        sampleListener = sample -> {};
    }
}
