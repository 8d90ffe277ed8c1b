package org.ldfi.targets.services.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMessage;
import java.nio.ByteOrder;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/** Finds the data messages in one direction of a WebSocket (RFC 6455, section 5). Control frames belong to no message. */
final class WebSocketFramer extends MessageFramer {
    private static final int FINAL_BIT = 0x80;
    /** RSV1, which marks the first frame of a compressed message (RFC 7692). */
    private static final int COMPRESSED_BIT = 0x40;

    private static final int CONTROL_BIT = 0x08;
    private static final int MASKED_BIT = 0x80;
    private static final int MASK_BYTES = 4;
    /** The value of the 7-bit length that announces a 16-bit length. The next value announces a 64-bit one. */
    private static final int EXTENDED_LENGTH = 126;

    /** What the sender has removed from the end of a compressed message. */
    private static final byte[] DEFLATE_TRAILER = {0, 0, -1, -1};

    private final StringBuilder sample = new StringBuilder();
    /** A message may refer to the content of earlier ones, so all pass through one inflater. */
    private @Nullable Inflater inflater;

    private boolean isCompressed;
    private boolean isReadable = true;
    private int payloadIndex;

    /** Returns the unmasked and decompressed start of the message that has just ended. */
    String takeSample() {
        if (isCompressed) {
            readCompressedBytes(DEFLATE_TRAILER);
        }
        String text = sample.toString();
        sample.setLength(0);
        isCompressed = false;
        return text;
    }

    /** Returns false once a message could not be decompressed, so that samples say nothing. */
    boolean isReadable() {
        return isReadable;
    }

    private void readCompressedBytes(byte[] input) {
        inflater = inflater == null ? new Inflater(true) : inflater;
        inflater.setInput(input);
        byte[] output = new byte[MessageContent.SAMPLE_LENGTH];
        try {
            for (int byteCount = inflater.inflate(output); byteCount > 0; byteCount = inflater.inflate(output)) {
                MessageContent.appendBytes(sample, Unpooled.wrappedBuffer(output, 0, byteCount));
            }
            isReadable &= !inflater.finished();
        } catch (DataFormatException e) {
            isReadable = false;
        }
    }

    @Override
    long measurePayload() {
        if (header.length() < 2) {
            return INCOMPLETE;
        }
        int shortLength = header.charAt(1) & ~MASKED_BIT;
        int lengthBytes = shortLength < EXTENDED_LENGTH ? 0 : shortLength == EXTENDED_LENGTH ? Short.BYTES : Long.BYTES;
        if (header.length() < 2 + lengthBytes + (isMasked() ? MASK_BYTES : 0)) {
            return INCOMPLETE;
        }
        payloadIndex = 0;
        isCompressed |= (header.charAt(0) & COMPRESSED_BIT) != 0;
        return lengthBytes == 0 ? shortLength : readInteger(2, lengthBytes, ByteOrder.BIG_ENDIAN) & Long.MAX_VALUE;
    }

    @Override
    void readPayload(ByteBuf part) {
        if (isControlFrame() || (!isCompressed && sample.length() == MessageContent.SAMPLE_LENGTH)) {
            return;
        }
        byte[] payload = ByteBufUtil.getBytes(part);
        for (int index = 0; isMasked() && index < payload.length; index++) {
            payload[index] ^= (byte) header.charAt(header.length() - MASK_BYTES + payloadIndex);
            payloadIndex = (payloadIndex + 1) % MASK_BYTES;
        }
        if (isCompressed) {
            readCompressedBytes(payload);
        } else {
            MessageContent.appendBytes(sample, Unpooled.wrappedBuffer(payload));
        }
    }

    @Override
    boolean endFrame() {
        return !isControlFrame() && (header.charAt(0) & FINAL_BIT) != 0;
    }

    private boolean isControlFrame() {
        return (header.charAt(0) & CONTROL_BIT) != 0;
    }

    private boolean isMasked() {
        return (header.charAt(1) & MASKED_BIT) != 0;
    }

    static boolean isUpgrade(HttpMessage head) {
        return head.headers().containsValue(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true);
    }
}
