package org.ldfi.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Encodes spans for a temporary file. Most spans differ only in their ids and times, so a bounded dictionary holds the rest once. */
final class SpanCodec {
    private static final int MAX_DICTIONARY_BYTES = 4 << 20;
    private static final int INLINE = -1;

    private record Description(
            TraceSpan.Kind kind, String service, String instance, String name, Map<String, String> tags) {}

    private final Map<Description, Integer> indexesByDescription = new HashMap<>();
    private final List<Description> descriptions = new ArrayList<>();
    private int dictionaryByteCount;

    /** A buffer that grows. */
    static final class Output {
        private static final int INITIAL_CAPACITY = 1 << 10;

        private ByteBuffer bytes = ByteBuffer.allocate(0);

        /** Returns a view from the first byte to the last. */
        ByteBuffer getBytes() {
            return bytes.duplicate().flip();
        }

        void clear() {
            bytes = ByteBuffer.allocate(0);
        }

        private ByteBuffer reserveBytes(int byteCount) {
            if (bytes.remaining() < byteCount) {
                bytes = ByteBuffer.allocate(Math.max(INITIAL_CAPACITY, 2 * bytes.capacity() + byteCount))
                        .put(bytes.flip());
            }
            return bytes;
        }

        private void writeStrings(String... values) {
            for (String value : values) {
                byte[] text = value.getBytes(UTF_8);
                reserveBytes(Integer.BYTES + text.length).putInt(text.length).put(text);
            }
        }
    }

    void encodeSpan(TraceSpan span, Output output) {
        Description description =
                new Description(span.kind(), span.service(), span.instance(), span.name(), span.tags());
        int index = indexesByDescription.getOrDefault(description, INLINE);
        output.reserveBytes(Integer.BYTES).putInt(index);
        if (index == INLINE) {
            int startPosition = output.bytes.position();
            output.reserveBytes(Integer.BYTES).putInt(span.tags().size());
            span.tags().forEach((key, value) -> output.writeStrings(key, value));
            output.writeStrings(span.kind().name(), span.service(), span.instance(), span.name());
            if (dictionaryByteCount < MAX_DICTIONARY_BYTES) {
                dictionaryByteCount += output.bytes.position() - startPosition;
                indexesByDescription.put(description, descriptions.size());
                descriptions.add(description);
            }
        }
        output.writeStrings(span.traceId(), span.id(), span.parentId());
        output.reserveBytes(2 * Long.BYTES + Integer.BYTES)
                .putLong(span.startUs())
                .putLong(span.endUs())
                .putInt(span.pathHash());
    }

    /** Adds all spans of {@code input} to {@code spans}. Several may share one map of tags. */
    void decodeSpans(ByteBuffer input, List<TraceSpan> spans) {
        while (input.hasRemaining()) {
            int index = input.getInt();
            Description description = index == INLINE ? decodeDescription(input) : descriptions.get(index);
            spans.add(new TraceSpan(
                    readString(input),
                    readString(input),
                    readString(input),
                    description.kind(),
                    description.service(),
                    description.instance(),
                    description.name(),
                    input.getLong(),
                    input.getLong(),
                    description.tags(),
                    input.getInt()));
        }
    }

    private static Description decodeDescription(ByteBuffer input) {
        Map<String, String> tags = new HashMap<>();
        for (int tagCount = input.getInt(); tagCount > 0; tagCount--) {
            tags.put(readString(input), readString(input));
        }
        return new Description(
                TraceSpan.Kind.valueOf(readString(input)),
                readString(input),
                readString(input),
                readString(input),
                tags);
    }

    private static String readString(ByteBuffer input) {
        int length = input.getInt();
        String text = new String(input.array(), input.arrayOffset() + input.position(), length, UTF_8);
        input.position(input.position() + length);
        return text;
    }
}
