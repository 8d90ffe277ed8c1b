package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.UnreachedSteps;
import org.ldfi.model.Request;
import org.ldfi.targets.TargetSpec;

/** A chain of calls, each inside many parallel steps. */
class DeepNestingTest {
    private static final int CALL_DEPTH = 99;
    private static final int PARALLEL_DEPTH = 40;
    private static final long STACK_BYTES = 512 << 10;
    private static final List<Request> REQUESTS = List.of(Request.EMPTY);

    @Test
    void allCallsAreListed() throws InterruptedException, ExecutionException {
        assertThat(callWithSmallStack(() -> MeshCalls.listCalls(createSpec(), REQUESTS)))
                .hasSize(CALL_DEPTH);
    }

    @Test
    void allStepsAreReached() throws InterruptedException, ExecutionException {
        Mesh mesh = createSpec().parseMesh();

        assertThat(callWithSmallStack(() -> UnreachedSteps.describeSteps(mesh, REQUESTS)))
                .isEmpty();
    }

    private static TargetSpec.MeshText createSpec() {
        StringBuilder text = new StringBuilder("version: 1\nentry: {call: s1.get}\nservices:\n");
        for (int depth = 1; depth <= CALL_DEPTH; depth++) {
            String step = "{parallel: [".repeat(PARALLEL_DEPTH) + "{call: s" + (depth + 1) + ".get}"
                    + "]}".repeat(PARALLEL_DEPTH);
            text.append("  s" + depth + ": {endpoints: {get: {steps: [" + (depth < CALL_DEPTH ? step : "") + "]}}}\n");
        }
        return new TargetSpec.MeshText("deep.yaml", text.toString());
    }

    private static <T> List<T> callWithSmallStack(Callable<List<T>> action)
            throws InterruptedException, ExecutionException {
        FutureTask<List<T>> task = new FutureTask<>(action);
        new Thread(null, task, "small-stack", STACK_BYTES).start();
        return task.get();
    }
}
