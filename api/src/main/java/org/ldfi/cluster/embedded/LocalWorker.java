package org.ldfi.cluster.embedded;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.TargetProvider;
import org.ldfi.campaign.WorkerService;
import org.ldfi.campaign.worker.Worker;
import org.ldfi.campaign.worker.WorkerOptions;
import org.ldfi.cluster.thread.Threads;

/** A started {@link Worker} with its threads. */
public final class LocalWorker implements AutoCloseable {
    private static final long SHUTDOWN_TIMEOUT_MS = 5_000;
    private static final long TASK_TIMEOUT_MS = 2_000;
    /** Traces are processed recursively. Only the pages that a thread touches take memory. */
    private static final long STACK_BYTES = 64 << 20;

    private final ThreadEventLoop loop = new ThreadEventLoop("worker");
    private final ExecutorService executor = Executors.newCachedThreadPool(Threads.createFactory("task", STACK_BYTES));
    private final Worker worker;
    private final CompletableFuture<Void> termination = new CompletableFuture<>();

    public LocalWorker(WorkerOptions options, WorkerService service, TargetProvider targetProvider) {
        worker = new Worker(options, service, targetProvider, loop, this::executeTask);
        Futures.forwardOutcome(worker.getTermination(), termination);
        Futures.observeOutcome(loop.getFailure(), (failure, ignored) -> termination.completeExceptionally(failure));
        worker.start();
    }

    /** Completes when the worker has shut down or has been retired, and fails if its event loop has failed. */
    public CompletableFuture<Void> getTermination() {
        return termination;
    }

    /** An error that escapes a task would hold its slot for good, so it fails the worker. */
    private void executeTask(Runnable task) {
        executor.execute(() -> {
            try {
                task.run();
            } catch (Error error) {
                termination.completeExceptionally(error);
            }
        });
    }

    /** Shuts the worker down cleanly, and closes its targets. */
    @Override
    public void close() {
        try {
            worker.shutdown()
                    .completeOnTimeout(null, SHUTDOWN_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .join();
        } finally {
            loop.close();
            if (!Threads.awaitTermination(executor, TASK_TIMEOUT_MS)) {
                executor.shutdownNow();
            }
        }
    }
}
