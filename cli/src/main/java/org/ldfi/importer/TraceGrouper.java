package org.ldfi.importer;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.InputException;

/**
 * Groups spans that arrive in any order by trace. They are partitioned by a hash of the trace id, and full buffers are appended
 * to a temporary file, so the heap holds only the buffers or one partition.
 */
final class TraceGrouper implements AutoCloseable {
    static final int DEFAULT_BUFFER_SPAN_COUNT = 50_000;
    private static final int PARTITION_COUNT = 509;

    private record Block(long offset, int length) {}

    private record Partition(SpanCodec.Output buffer, List<Block> blocks) {}

    private final int bufferSpanCount;
    private final SpanCodec codec = new SpanCodec();
    private final List<Partition> partitions = Stream.generate(
                    () -> new Partition(new SpanCodec.Output(), new ArrayList<>()))
            .limit(PARTITION_COUNT)
            .toList();
    private int spanCount;
    private @Nullable FileChannel file;

    TraceGrouper(int bufferSpanCount) {
        this.bufferSpanCount = bufferSpanCount;
    }

    void addSpan(TraceSpan span) {
        codec.encodeSpan(
                span,
                partitions
                        .get(Math.floorMod(TraceIds.shortenId(span.traceId()).hashCode(), PARTITION_COUNT))
                        .buffer());
        if (++spanCount >= bufferSpanCount) {
            flushBuffers();
        }
    }

    /** Passes the spans of each trace to {@code consumer}. The order of the traces depends only on their ids. */
    void forEachTrace(Consumer<List<TraceSpan>> consumer) {
        partitions.forEach(partition -> groupSpans(readSpans(partition), consumer));
    }

    /** The spans with a shortened trace id join the first trace whose id ends with it. */
    private static void groupSpans(List<TraceSpan> spans, Consumer<List<TraceSpan>> consumer) {
        Map<String, List<TraceSpan>> spansByTraceId =
                new TreeMap<>(spans.stream().collect(groupingBy(TraceSpan::traceId)));
        for (Map.Entry<String, List<TraceSpan>> trace : List.copyOf(spansByTraceId.entrySet())) {
            String shortId = TraceIds.shortenId(trace.getKey());
            List<TraceSpan> shortenedSpans = spansByTraceId.get(shortId);
            if (shortenedSpans != null && !shortId.equals(trace.getKey())) {
                trace.getValue().addAll(shortenedSpans);
                shortenedSpans.clear();
            }
        }
        spansByTraceId.values().stream().filter(trace -> !trace.isEmpty()).forEach(consumer);
    }

    private void flushBuffers() {
        try {
            if (file == null) {
                file = FileChannel.open(Files.createTempFile("ldfi-spans", null), READ, WRITE, DELETE_ON_CLOSE);
            }
            file.position(file.size());
            for (Partition partition : partitions) {
                ByteBuffer bytes = partition.buffer().getBytes();
                if (bytes.hasRemaining()) {
                    partition.blocks().add(new Block(file.position(), bytes.remaining()));
                    Channels.newOutputStream(file).write(bytes.array(), bytes.arrayOffset(), bytes.remaining());
                    partition.buffer().clear();
                }
            }
        } catch (IOException e) {
            throw createError(e);
        }
        spanCount = 0;
    }

    private List<TraceSpan> readSpans(Partition partition) {
        List<TraceSpan> spans = new ArrayList<>();
        try {
            for (Block block : partition.blocks()) {
                FileChannel channel = Objects.requireNonNull(file).position(block.offset());
                codec.decodeSpans(
                        ByteBuffer.wrap(Channels.newInputStream(channel).readNBytes(block.length())), spans);
            }
        } catch (IOException e) {
            throw createError(e);
        }
        codec.decodeSpans(partition.buffer().getBytes(), spans);
        return spans;
    }

    private static InputException createError(IOException cause) {
        return new InputException(
                "cannot store the spans in a temporary file in " + System.getProperty("java.io.tmpdir") + ": " + cause,
                cause);
    }

    @Override
    public void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw createError(e);
        }
    }
}
