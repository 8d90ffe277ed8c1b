package org.ldfi.cluster.node;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.cluster.proto.AdminGrpc;
import org.ldfi.cluster.proto.CopyRequest;
import org.ldfi.cluster.proto.LogPart;
import org.ldfi.cluster.proto.RecoverReply;
import org.ldfi.cluster.proto.RecoverRequest;
import org.ldfi.cluster.rpc.Rpc;
import org.ldfi.cluster.thread.Threads;

/** Serves copies of the log, and accepts an operator's recovery. */
final class AdminEndpoint extends AdminGrpc.AdminImplBase {
    private final Lifecycle lifecycle;

    AdminEndpoint(Lifecycle lifecycle) {
        this.lifecycle = lifecycle;
    }

    @Override
    public void copyLog(CopyRequest request, StreamObserver<LogPart> observer) {
        var stream = (ServerCallStreamObserver<LogPart>) observer;
        Semaphore streamEvents = new Semaphore(0);
        stream.setOnReadyHandler(streamEvents::release);
        stream.setOnCancelHandler(streamEvents::release);
        Threads.createFactory("copy")
                .newThread(() -> uploadLog(request, stream, streamEvents))
                .start();
    }

    private void uploadLog(CopyRequest request, ServerCallStreamObserver<LogPart> stream, Semaphore streamEvents) {
        try {
            lifecycle.uploadLog(request, part -> {
                while (!stream.isReady()) {
                    if (stream.isCancelled()) {
                        throw new UnavailableException("the copy was cancelled");
                    }
                    streamEvents.acquireUninterruptibly();
                }
                stream.onNext(part);
            });
            stream.onCompleted();
        } catch (IOException | RuntimeException e) {
            // Ratis reports a log that is closed or compacted during the copy with several exception types.
            stream.onError(
                    Rpc.toStatus(new UnavailableException(e.toString(), e)).asException());
        }
    }

    @Override
    public void recover(RecoverRequest request, StreamObserver<RecoverReply> observer) {
        lifecycle.requestRecovery(request);
        Rpc.sendReply(observer, CompletableFuture.completedFuture(RecoverReply.getDefaultInstance()));
    }
}
