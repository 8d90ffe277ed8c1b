package org.ldfi.simulation;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A branch that runs when its handler waits for it, which must be the handler's next step. */
final class BranchFuture implements Future<String> {
    private final CallContext context;
    private final Handler branch;
    private @Nullable SpanNode result;
    private boolean hasTimedOut;

    BranchFuture(CallContext context, Handler branch) {
        this.context = context;
        this.branch = branch;
    }

    @Override
    public String get() throws ExecutionException {
        return checkResponse(
                awaitResult(() -> context.runParallelStage(true, branch).get(0)));
    }

    @Override
    public String get(long timeout, TimeUnit unit) throws ExecutionException, TimeoutException {
        SpanNode response = awaitResult(() -> context.runDeadlineStage(unit.toMillis(timeout), branch, true));
        if (response.result.equals("timeout")) {
            hasTimedOut = true;
            throw new TimeoutException();
        }
        return checkResponse(response);
    }

    /** The branch runs on, as a remote call does. */
    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
        return false;
    }

    @Override
    public boolean isCancelled() {
        return false;
    }

    @Override
    public boolean isDone() {
        context.checkUse(result != null && !hasTimedOut, "a simulation does not support polling a Future; call get");
        return true;
    }

    private SpanNode awaitResult(Supplier<SpanNode> stage) {
        if (result == null) {
            context.hasPendingBranch = false;
            result = stage.get();
        } else {
            context.checkUse(!hasTimedOut, "a simulation does not support get on a Future that has timed out");
        }
        return result;
    }

    private static String checkResponse(SpanNode response) throws ExecutionException {
        if (response.failure != null) {
            throw new ExecutionException(response.failure);
        }
        try {
            return CallContext.checkResult(response.result);
        } catch (CallFailedException e) {
            throw new ExecutionException(e);
        }
    }
}
