package org.ldfi.solver.inferred.learn;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.ldfi.solver.inferred.model.HandlerModel;
import org.ldfi.solver.inferred.model.Script;

/**
 * Tests each model with many deviations at once, far more than k faults cause. That completes nothing, but it turns rules that
 * fit the first rows by chance into general ones, before more expensive tests meet them.
 */
final class RandomTests implements Stage {
    // These limit what a wrong model costs here. The coverage finds whatever they let through.
    private static final int TESTS_PER_CALL = 100;
    private static final int MAX_TEST_COUNT = 2000;
    private static final int MAX_PASS_COUNT = 5;
    private static final int MAX_REPORT_COUNT = 24;

    private final Knowledge knowledge;
    private final Corrections corrections;
    private final SiblingModels siblings;
    private final Map<HandlerRecord, HandlerModel> testedModels = new HashMap<>();
    private final Map<HandlerRecord, Integer> failedPassCounts = new HashMap<>();

    RandomTests(Knowledge knowledge, Corrections corrections, SiblingModels siblings) {
        this.knowledge = knowledge;
        this.corrections = corrections;
        this.siblings = siblings;
    }

    @Override
    public void planQueries(Round round) {
        for (HandlerRecord record : siblings.listLeaders()) {
            HandlerModel model = record.handler.getModel();
            int passCount = failedPassCounts.getOrDefault(record, 0);
            if (model.equals(testedModels.put(record, model)) || passCount == MAX_PASS_COUNT) {
                continue;
            }
            long seed = new SplittableRandom(record.computeSeed() + passCount).nextLong();
            IntFunction<Script> scripts =
                    index -> record.createScript(record.drawStubs(new SplittableRandom(seed + index)));
            round.addBatch(
                    Math.min(MAX_TEST_COUNT, record.calleesByCall.size() * TESTS_PER_CALL),
                    index -> Query.createTest(scripts.apply(index)),
                    index -> knowledge.estimateSpanCount(scripts.apply(index)),
                    MAX_REPORT_COUNT,
                    reports -> reports.forEach((index, report) -> {
                        failedPassCounts.put(record, passCount + 1);
                        corrections.acceptReport(scripts.apply(index), report);
                    }));
        }
    }
}
