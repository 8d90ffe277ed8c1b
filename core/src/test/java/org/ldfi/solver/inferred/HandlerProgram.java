package org.ldfi.solver.inferred;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ldfi.model.Results;

/** The random code of one service, with loops, counts, early returns, caches and state. It follows no mesh grammar. */
record HandlerProgram(List<Statement> statements) {
    static final String OK = "ok";
    static final String DEGRADED = "degraded";
    static final String ERROR = "error";

    static final int SERVICE_COUNT = 5;
    private static final int FIRST_LEAF = 3;
    private static final List<String> FAILURES = List.of(Results.TIMEOUT, Results.UNAVAILABLE, ERROR, DEGRADED);

    sealed interface Statement {}

    /** Attempt N goes to replica N modulo {@code replicaCount}, and waits N - 1 times {@code backoffMs} first. */
    record Call(
            String name,
            int service,
            int argument,
            int attemptCount,
            int replicaCount,
            long timeoutMs,
            long backoffMs,
            Set<String> retriedResults)
            implements Statement {}

    record Parallel(List<Call> calls) implements Statement {}

    /** Makes the {@code calls} in turn, until {@code exitCondition} holds after one. */
    record Loop(List<Call> calls, Condition exitCondition) implements Statement {}

    /** Skips {@code call} if a cached call of its service has succeeded before. */
    record Cached(Call call) implements Statement {}

    record If(Condition condition, Statement body) implements Statement {}

    record Sleep(long durationMs) implements Statement {}

    record Return(String result) implements Statement {}

    /** Compares {@code variable} with {@code value}: for equality if {@code isExact}, and otherwise as a lower bound. */
    record Condition(Variable variable, int value, boolean isExact) {}

    /** The last two are state of the service. The others belong to one execution. */
    enum Variable {
        FAILURE_COUNT,
        SUCCESS_COUNT,
        TIMEOUT_COUNT,
        LAST_CALL_FAILED,
        ARGUMENT,
        SERVICE_FAILURE_COUNT,
        SERVICE_EXECUTION_COUNT
    }

    /** Returns a program for each service, of which the first is the client. */
    static List<HandlerProgram> generateSystem(SplittableRandom random, boolean hasState) {
        Generator generator = new Generator(random, hasState);
        return IntStream.range(0, SERVICE_COUNT)
                .mapToObj(generator::drawProgram)
                .toList();
    }

    private static final class Generator {
        private final SplittableRandom random;
        private final boolean hasState;
        private int callCount;

        Generator(SplittableRandom random, boolean hasState) {
            this.random = random;
            this.hasState = hasState;
        }

        HandlerProgram drawProgram(int service) {
            List<Statement> statements = new ArrayList<>();
            callCount = 0;
            if (hasState && service > 0 && random.nextInt(4) == 0) {
                statements.add(new If(
                        new Condition(Variable.SERVICE_EXECUTION_COUNT, random.nextInt(2, 6), random.nextBoolean()),
                        drawReturn()));
            }
            int minCallCount = service >= FIRST_LEAF ? 0 : random.nextInt(1, service == 0 ? 3 : 4);
            while (callCount < minCallCount) {
                Statement calls = drawCalls(service);
                statements.add(statements.isEmpty() || random.nextBoolean() ? calls : new If(drawCondition(), calls));
                if (random.nextInt(3) > 0) {
                    statements.add(new If(
                            drawCondition(), random.nextInt(5) == 0 ? new Sleep(random.nextInt(1, 40)) : drawReturn()));
                }
            }
            if (service < FIRST_LEAF) {
                statements.add(new If(
                        new Condition(Variable.FAILURE_COUNT, random.nextInt(1, callCount + 1), random.nextBoolean()),
                        new Return(ERROR)));
            }
            return new HandlerProgram(statements);
        }

        private Statement drawCalls(int caller) {
            return switch (random.nextInt(6)) {
                case 0 -> new Parallel(drawCallList(caller));
                case 1 -> new Loop(drawCallList(caller), drawCondition());
                case 2 -> hasState ? new Cached(drawCall(caller)) : drawCall(caller);
                default -> drawCall(caller);
            };
        }

        private List<Call> drawCallList(int caller) {
            return Stream.generate(() -> drawCall(caller))
                    .limit(random.nextInt(2, 4))
                    .toList();
        }

        private Call drawCall(int caller) {
            int service = random.nextInt(caller + 1, caller == 0 ? FIRST_LEAF : SERVICE_COUNT);
            return new Call(
                    "call-" + callCount++,
                    service,
                    random.nextInt(2),
                    random.nextInt(1, 3),
                    random.nextInt(1, 3),
                    service < FIRST_LEAF ? random.nextInt(40, 300) : random.nextInt(10, 50),
                    5L * random.nextInt(3),
                    FAILURES.stream().filter(result -> random.nextInt(4) > 0).collect(Collectors.toSet()));
        }

        private Condition drawCondition() {
            Variable variable = Variable.values()[
                    random.nextInt(hasState ? Variable.values().length : Variable.SERVICE_FAILURE_COUNT.ordinal())];
            int value = switch (variable) {
                case LAST_CALL_FAILED, ARGUMENT -> 1;
                case SERVICE_EXECUTION_COUNT -> random.nextInt(2, 5);
                default -> random.nextInt(1, 4);
            };
            return new Condition(variable, value, random.nextBoolean());
        }

        private Return drawReturn() {
            return new Return(List.of(OK, DEGRADED, ERROR).get(random.nextInt(3)));
        }
    }
}
