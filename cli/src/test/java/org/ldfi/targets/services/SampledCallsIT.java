package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.ldfi.ExpectedFailure;
import org.ldfi.model.Evidence;
import org.ldfi.model.Outcome;
import org.ldfi.targets.TargetFactory;

/** A correct system that makes one call only in a sample of its requests. Each test fixes a sequence that random sampling can give. */
@Execution(ExecutionMode.CONCURRENT)
class SampledCallsIT extends HttpTargetTestBase {
    private static final String SAMPLED_FAULT = "error:audit.post.log@1";

    @Test
    void aFaultPassesAlthoughManyConsecutiveRunsLackItsCall() throws Exception {
        addServices(index -> index == 2 || index % 150 >= 140);

        assertPass(services.createFactory("path: /", "late_window_ms: 100\nrepeats: 1\n"), SAMPLED_FAULT);
    }

    @Test
    void aPairPassesOnlyAfterTheFaultOfTheSampledCallHasFired() throws Exception {
        addServices(index -> index == 2 || index % 60 >= 50);

        assertPass(services.createFactory("path: /", "repeats: 1\n"), SAMPLED_FAULT, "error:rows.post.row@1");
    }

    @Test
    @ExpectedFailure
    void aFaultPassesIfHundredsOfConsecutiveRunsLackItsCall() throws Exception {
        addServices(index -> index == 2 || index > 400);

        assertPass(services.createFactory("path: /", "repeats: 1\n"), SAMPLED_FAULT);
    }

    /** Each call comes in a seventh of the requests, and the two together only until both have failed in one. A delay can make that run void. */
    @Test
    @ExpectedFailure(isIntermittent = true)
    void aPairInTwoSampledCallsPassesIfFewRunsMakeBoth() throws Exception {
        AtomicInteger requestCount = new AtomicInteger();
        AtomicBoolean hasFailedBoth = new AtomicBoolean();
        services.addService("entry", "", call -> {
            int position = requestCount.getAndIncrement() % 7;
            boolean hasFailedAudit = position == 2 && services.forwardCall(call, "audit/log") != 200;
            if (position == (hasFailedBoth.get() ? 5 : 2)
                    && services.forwardCall(call, "rows/row") != 200
                    && hasFailedAudit) {
                hasFailedBoth.set(true);
            }
            return 200;
        });
        services.addService("rows", "", call -> 200);
        services.addService("audit", "", call -> 200);
        TargetFactory factory = services.createFactory("path: /", "repeats: 2\n");
        runExperiment(factory, SAMPLED_FAULT);
        runExperiment(factory, "error:rows.post.row@1");

        assertPass(factory, SAMPLED_FAULT, "error:rows.post.row@1");
    }

    private static void assertPass(TargetFactory factory, String... faults) throws Exception {
        Evidence evidence = runExperiment(factory, faults);

        assertThat(evidence.notes().flakiness()).isNull();
        assertThat(judgeEvidence(evidence, faults)).isEqualTo(Outcome.PASS);
        assertThat(listAttempts(evidence)).contains("audit.post.log@1=503");
    }

    private void addServices(IntPredicate isSampledIndex) throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        services.addService("entry", "", call -> {
            services.forwardCall(call, "rows/row");
            if (isSampledIndex.test(requestCount.getAndIncrement())) {
                services.forwardCall(call, "audit/log");
            }
            return 200;
        });
        services.addService("rows", "", call -> 200);
        services.addService("audit", "", call -> 200);
    }
}
