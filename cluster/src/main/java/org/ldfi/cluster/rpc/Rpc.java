package org.ldfi.cluster.rpc;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.model.CapacityException;
import org.ldfi.model.InputException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects unary gRPC calls to futures, and maps failures between the two sides. */
public final class Rpc {
    /** The header that names the epoch in which the caller learned its campaign and task ids. */
    public static final Metadata.Key<String> EPOCH_HEADER =
            Metadata.Key.of("ldfi-epoch", Metadata.ASCII_STRING_MARSHALLER);

    /** Keeps a status within gRPC's limit of 8 KiB for trailers, even if every character is percent-encoded. */
    private static final int MAX_DESCRIPTION_LENGTH = 800;

    private static final Logger LOGGER = LoggerFactory.getLogger(Rpc.class);

    private Rpc() {}

    /** Starts a call. Completing or cancelling the returned future cancels the call. */
    public static <Q, R> CompletableFuture<R> startCall(
            Channel channel, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
        ClientCall<Q, R> call = channel.newCall(method, CallOptions.DEFAULT.withDeadlineAfter(timeout));
        CompletableFuture<R> reply = new CompletableFuture<>();
        ClientCalls.asyncUnaryCall(call, request, new StreamObserver<>() {
            @Override
            public void onNext(R value) {
                reply.complete(value);
            }

            @Override
            public void onError(Throwable failure) {
                reply.completeExceptionally(toException(failure));
            }

            @Override
            public void onCompleted() {}
        });
        Futures.observeOutcome(reply, (value, failure) -> {
            if (failure != null) {
                call.cancel("the caller no longer waits", null);
            }
        });
        return reply;
    }

    /** Sends the outcome of {@code reply} to {@code observer}. */
    public static <R> void sendReply(StreamObserver<R> observer, CompletableFuture<R> reply) {
        Futures.observeOutcome(reply, (value, failure) -> {
            if (failure == null) {
                observer.onNext(value);
                observer.onCompleted();
            } else {
                observer.onError(toStatus(failure).asException());
            }
        });
    }

    /** Returns the exception that a caller sees for the gRPC error {@code failure}. */
    public static RuntimeException toException(Throwable failure) {
        Status status = Status.fromThrowable(failure);
        String description = String.valueOf(status.getDescription());
        if (status.getCode() == Status.Code.RESOURCE_EXHAUSTED && description.contains("exceeds maximum size")) {
            return new InputException(description, failure);
        }
        return switch (status.getCode()) {
            case INVALID_ARGUMENT, PERMISSION_DENIED -> new InputException(description, failure);
            case ABORTED -> new CapacityException(description);
            case UNIMPLEMENTED -> new InputException("the coordinator runs another version: " + description, failure);
            case FAILED_PRECONDITION -> new IllegalStateException("coordinator: " + description, failure);
            default -> new UnavailableException(status.getCode() + ": " + description, failure);
        };
    }

    public static Status toStatus(Throwable failure) {
        Throwable cause = Futures.unwrapFailure(failure);
        Status status;
        if (cause instanceof CapacityException) {
            // gRPC itself uses RESOURCE_EXHAUSTED, and never ABORTED.
            status = Status.ABORTED;
        } else if (cause instanceof InputException) {
            status = Status.INVALID_ARGUMENT;
        } else if (cause instanceof UnavailableException
                || cause instanceof CancellationException
                || cause instanceof UncheckedIOException) {
            status = Status.UNAVAILABLE;
        } else {
            // gRPC itself reports some connection failures as INTERNAL or UNKNOWN, so callers repeat those.
            LOGGER.error("internal error in a call", cause);
            status = Status.FAILED_PRECONDITION;
        }
        String message = cause.getMessage() == null ? cause.toString() : cause.getMessage();
        return status.withDescription(message.substring(0, Math.min(message.length(), MAX_DESCRIPTION_LENGTH)));
    }

    /** Waits for {@code future} and throws its failure unwrapped. */
    public static <R> R awaitResult(CompletableFuture<R> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
