package org.ldfi.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.ldfi.api.LocalCampaign;
import org.ldfi.api.LocalResult;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.oracle.ExhaustiveSearch;
import org.ldfi.solver.FailingSet;

/** Compares the search with the exhaustive one, on seeded programs with retries, fallbacks, branches, deadlines and hidden state. */
class RandomProgramsTest {
    private static final int SERVICE_COUNT = 4;
    private static final FaultFilter ALL_KINDS = new FaultFilter(
            Stream.of("crash drop-request drop-response outage partition hang error service-error".split(" "))
                    .map(FaultKind::parse)
                    .toList(),
            List.of(),
            List.of());

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("programs.count", 24));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void failingSetsEqualThoseOfTheExhaustiveSearch(long seed) {
        SimulationTarget target = new SimulationTarget(simulation -> defineProgram(simulation, seed));
        int maxFaults = seed % 3 == 0 ? 3 : 2;
        FaultFilter filter = seed % 3 == 1 ? ALL_KINDS : FaultFilter.DEFAULT;

        // Without an audit, nothing repairs a wrong prediction.
        LocalResult result = new LocalCampaign(() -> target)
                .setMaxFaults(maxFaults)
                .setFilter(filter)
                .setAuditCount(0)
                .run();

        assertThat(result.verdict()).as("%s", result.notices()).isNotEqualTo(LocalResult.Verdict.INCOMPLETE);
        assertThat(result.notices())
                .as("broken promises")
                .allMatch(notice -> seed % 2 == 1 && notice.contains("structured"));
        assertThat(result.findings()).allMatch(finding -> finding.judgement().outcome() == Outcome.VIOLATION);
        assertThat(result.failingSets().streamSets().map(FailingSet::faults))
                .containsExactlyInAnyOrderElementsOf(
                        new ExhaustiveSearch(() -> target, EvidenceChecker::judgeRun, filter, maxFaults, maxFaults, 1)
                                .findFailingSets(1, Request.EMPTY)
                                .failingSets());
    }

    private static void defineProgram(Simulation simulation, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int index = 0; index < SERVICE_COUNT; index++) {
            Handler handler = generateHandler(random, index + 1, 1);
            if (seed % 4 == 1 && random.nextBoolean()) {
                AtomicInteger callCount = new AtomicInteger();
                int maxCallCount = random.nextInt(2, 5);
                simulation.addService(
                        "s" + index,
                        random.nextInt(1, 4),
                        context -> callCount.incrementAndGet() > maxCallCount ? "error" : handler.handle(context));
            } else {
                simulation.addService("s" + index, random.nextInt(1, 4), handler);
            }
        }
        Handler first = generateCall(random, 0);
        Handler second = generateHandler(random, 0, 2);
        Handler recovery = generateCall(random, 0);
        simulation.assertAtMost("writes", random.nextInt(2, 6)).setClient(context -> {
            if (!context.runParallel(first).contains("error")) {
                return second.handle(context);
            }
            // Only runs with faults reach this branch, which passes a result to its parent outside its response.
            List<String> responses = new ArrayList<>();
            if (seed % 2 == 1) {
                context.runParallel(
                        branch -> branch.runParallel(recovery).contains("error") || responses.add("ok") ? "done" : "");
            }
            return responses.get(0);
        });
    }

    /** The handler calls only the services from {@code firstIndex} on. */
    private static Handler generateHandler(SplittableRandom random, int firstIndex, int depth) {
        if (firstIndex == SERVICE_COUNT || random.nextInt(5) == 0) {
            boolean writes = random.nextBoolean();
            return context -> {
                context.sleep(context.getRandom().nextInt(5));
                if (writes) {
                    context.incrementCounter("writes");
                }
                return "ok";
            };
        }
        if (depth == 0) {
            return generateCall(random, firstIndex);
        }
        Handler first = generateHandler(random, firstIndex, depth - 1);
        Handler second = generateHandler(random, firstIndex, depth - 1);
        long deadlineMs = random.nextInt(30, 400);
        return switch (random.nextInt(4)) {
            case 0 -> context -> first.handle(context).equals("ok") ? second.handle(context) : "degraded";
            case 1 -> context -> context.runParallel(first, second).equals(List.of("error", "error")) ? "error" : "ok";
            case 2 -> context -> context.runWithDeadline(deadlineMs, first);
            default ->
                context -> {
                    try {
                        return first.handle(context);
                    } catch (CallFailedException e) {
                        String failure = e.getMessage();
                        return context.runWithDeadline(deadlineMs, branch -> failure + second.handle(branch));
                    }
                };
        };
    }

    private static Handler generateCall(SplittableRandom random, int firstIndex) {
        int index = random.nextInt(firstIndex, SERVICE_COUNT);
        int maxAttemptCount = random.nextInt(1, 4);
        long timeoutMs = (long) (SERVICE_COUNT - index) * random.nextInt(20, 60);
        return context -> {
            for (int count = 1; count < maxAttemptCount; count++) {
                try {
                    return context.call("s" + index, timeoutMs);
                } catch (CallFailedException e) {
                    context.sleep(count);
                }
            }
            return context.call("s" + index, timeoutMs);
        };
    }
}
