package org.ldfi.importer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.apache.commons.lang3.exception.ExceptionUtils;

/** Lets a second thread consume items, in their order, while the caller produces the next ones. It holds a bounded number of spans. */
final class BackgroundConsumer<T> {
    private static final int BATCH_SPAN_COUNT = 1_000;
    private static final int MAX_BATCH_COUNT = 32;

    private final ExecutorService executor = Executors.newSingleThreadExecutor();
    private final Deque<CompletableFuture<Void>> pendingBatches =
            new ArrayDeque<>(List.of(CompletableFuture.completedFuture(null)));
    private final ToIntFunction<T> spanCounter;
    private final Consumer<T> consumer;
    private List<T> batch = new ArrayList<>();
    private int spanCount;

    private BackgroundConsumer(ToIntFunction<T> spanCounter, Consumer<T> consumer) {
        this.spanCounter = spanCounter;
        this.consumer = consumer;
    }

    /** Returns when {@code consumer} has got all items of {@code producer}. It throws what either of them throws. */
    static <T> void transferItems(Consumer<Consumer<T>> producer, ToIntFunction<T> spanCounter, Consumer<T> consumer) {
        BackgroundConsumer<T> transfer = new BackgroundConsumer<>(spanCounter, consumer);
        try {
            producer.accept(transfer::addItem);
            transfer.submitBatch();
            transfer.pendingBatches.getLast().join();
        } catch (CompletionException e) {
            throw ExceptionUtils.asRuntimeException(e.getCause());
        } finally {
            // The caller may close what the consumer uses.
            transfer.pendingBatches.forEach(
                    future -> future.exceptionally(failure -> null).join());
            transfer.executor.shutdown();
        }
    }

    private void addItem(T item) {
        batch.add(item);
        spanCount += spanCounter.applyAsInt(item);
        if (spanCount >= BATCH_SPAN_COUNT) {
            submitBatch();
        }
    }

    private void submitBatch() {
        List<T> items = batch;
        batch = new ArrayList<>();
        spanCount = 0;
        pendingBatches.add(pendingBatches.getLast().thenRunAsync(() -> items.forEach(consumer), executor));
        if (pendingBatches.size() > MAX_BATCH_COUNT) {
            pendingBatches.remove().join();
        }
    }
}
