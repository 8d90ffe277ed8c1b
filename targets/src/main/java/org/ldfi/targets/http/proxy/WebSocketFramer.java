package org.ldfi.targets.http.proxy;

import io.netty.buffer.ByteBuf;
import java.nio.ByteOrder;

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

    private final StringBuilder sample = new StringBuilder();
    private boolean isCompressed;
    private int payloadIndex;

    /** Returns the unmasked start of the message that has just ended, or an empty string if it is compressed. */
    String takeSample() {
        String text = isCompressed ? "" : sample.toString();
        sample.setLength(0);
        isCompressed = false;
        return text;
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
        while (!isControlFrame() && part.isReadable() && sample.length() < CommandNames.SAMPLE_LENGTH) {
            int mask = isMasked() ? header.charAt(header.length() - MASK_BYTES + payloadIndex % MASK_BYTES) : 0;
            sample.append((char) (part.readUnsignedByte() ^ mask));
            payloadIndex++;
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
}
