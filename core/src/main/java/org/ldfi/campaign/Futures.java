package org.ldfi.campaign;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Helpers for asynchronous calls and their exceptions. */
public final class Futures {
    private Futures() {}

    /** Calls {@code observer} with the value or the unwrapped exception of {@code future}; the other is null. */
    @SuppressWarnings("FutureReturnValueIgnored")
    public static <T> void observeOutcome(
            CompletableFuture<T> future, BiConsumer<? super T, @Nullable Throwable> observer) {
        future.whenComplete(
                (value, failure) -> observer.accept(value, failure == null ? null : unwrapFailure(failure)));
    }

    /** Completes {@code target} as {@code source} completes. */
    public static <T> void forwardOutcome(CompletableFuture<T> source, CompletableFuture<T> target) {
        observeOutcome(source, (value, failure) -> {
            if (failure == null) {
                target.complete(value);
            } else {
                target.completeExceptionally(failure);
            }
        });
    }

    /** Returns the exception that a future failed with, without the wrapper that a dependent stage adds. */
    public static Throwable unwrapFailure(Throwable failure) {
        Throwable cause = failure.getCause();
        return (failure instanceof CompletionException || failure instanceof ExecutionException) && cause != null
                ? unwrapFailure(cause)
                : failure;
    }

    /** Returns whether {@code failure} or one of its causes is an {@link OutOfMemoryError}. */
    public static boolean isOutOfMemory(Throwable failure) {
        // The heap may still be full, so this allocates nothing.
        Throwable cause = failure.getCause();
        return failure instanceof OutOfMemoryError || (cause != null && isOutOfMemory(cause));
    }

    /** Returns an unexpected exception's type and message, and where it was thrown. */
    public static String describeFailure(Throwable failure) {
        StackTraceElement[] frames = failure.getStackTrace();
        return failure + (frames.length == 0 ? "" : " at " + frames[0]);
    }
}
