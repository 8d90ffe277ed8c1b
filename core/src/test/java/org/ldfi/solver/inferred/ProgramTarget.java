package org.ldfi.solver.inferred;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Invocation;
import org.ldfi.model.Probe;
import org.ldfi.model.Promises;
import org.ldfi.model.Request;
import org.ldfi.model.Results;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;
import org.ldfi.model.Stub;
import org.ldfi.model.Target;
import org.ldfi.solver.inferred.HandlerProgram.Call;
import org.ldfi.solver.inferred.HandlerProgram.Condition;
import org.ldfi.solver.inferred.HandlerProgram.Statement;

/**
 * Interprets {@link HandlerProgram}s in virtual time, with plain evidence, probes and all promises.
 *
 * @param countsExecutions whether each execution adds to a counter of its service
 * @param countsFailures whether each failed call does
 */
record ProgramTarget(List<HandlerProgram> programs, boolean countsExecutions, boolean countsFailures, CheckTable check)
        implements Target {
    private static final long LATENCY_MS = 1;

    /** The final check tells the counts of each key apart up to this. */
    private static final int MAX_CHECKED_COUNT = 3;

    /** A final check that is any function of the counts of {@code keys}. Those are the digits of an index into {@code failures}. */
    record CheckTable(List<String> keys, BitSet failures) {
        static CheckTable drawTable(SplittableRandom random) {
            List<String> keys = random.ints(1, HandlerProgram.SERVICE_COUNT)
                    .distinct()
                    .limit(random.nextInt(1, 4))
                    .mapToObj(service -> service + "executions")
                    .toList();
            BitSet failures = new BitSet();
            double share = random.nextDouble(0.02, 0.4);
            for (int index = 0; index < Math.pow(MAX_CHECKED_COUNT + 1, keys.size()); index++) {
                failures.set(index, random.nextDouble() < share);
            }
            return new CheckTable(keys, failures);
        }
    }

    /** Draws systems until one passes without faults. Two seeds of three get a final check, and one has services that read state. */
    static ProgramTarget generateTarget(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Experiment faultFree = new Experiment(1, Request.EMPTY, FaultSet.EMPTY);
        boolean readsState = seed % 3 == 0;
        boolean hasCheck = seed % 3 < 2;
        return Stream.generate(() -> new ProgramTarget(
                        HandlerProgram.generateSystem(random, readsState),
                        hasCheck,
                        readsState,
                        hasCheck ? CheckTable.drawTable(random) : new CheckTable(List.of(), new BitSet())))
                .filter(target -> Boolean.TRUE.equals(target.run(faultFree).passed()))
                .findFirst()
                .orElseThrow();
    }

    @Override
    public Evidence run(Experiment experiment) {
        Invocation invocation = Invocation.ofWholeRun(experiment.request(), experiment.faults(), Map.of());
        List<String> stateKeys = IntStream.range(0, programs.size())
                .boxed()
                .flatMap(service -> Stream.of(service + "executions", service + "failures", service + "cache"))
                .toList();
        return new Run(this, null).runInvocation(invocation).withPromises(Promises.of(stateKeys, check.keys()));
    }

    @Override
    public boolean offersProbes() {
        return true;
    }

    @Override
    public Optional<List<Evidence>> runProbe(Probe probe) {
        return Optional.of(probe.sessions().stream()
                .map(session -> new Run(this, session.trueTests()).runInvocation(session.invocation()))
                .toList());
    }

    private record Event(long timeMs, int sequenceNumber, Runnable action) {}

    /** A span that may still be open. */
    private static final class Node {
        final String name;
        final SpanKind kind;
        final long startMs;
        final List<Node> children = new ArrayList<>();
        long endMs;
        String result = "";

        Node(String name, SpanKind kind, long startMs) {
            this.name = name;
            this.kind = kind;
            this.startMs = startMs;
        }

        void appendSpans(long parentId, List<Span> spans) {
            int id = spans.size();
            spans.add(new Span(id, parentId, name, startMs, endMs, result, children.size(), 0, null, kind));
            children.forEach(child -> child.appendSpans(id, spans));
        }
    }

    private static final class Run {
        private final ProgramTarget target;
        private final @Nullable Set<String> trueTests;
        private final PriorityQueue<Event> events =
                new PriorityQueue<>(Comparator.comparingLong(Event::timeMs).thenComparingInt(Event::sequenceNumber));
        private final Map<String, List<Long>> writeTimesByKey = new HashMap<>();
        private int eventCount;
        private long nowMs;

        Run(ProgramTarget target, @Nullable Set<String> trueTests) {
            this.target = target;
            this.trueTests = trueTests;
        }

        Evidence runInvocation(Invocation invocation) {
            Invocation.Callee callee = invocation.callee();
            Execution root = new Execution(invocation, callee == null ? "0?0" : callee.input(), "", () -> {});
            runEvents();
            if (invocation.mode() == Invocation.Mode.WHOLE_RUN && root.node.result.equals(Results.PASS)) {
                root.runFinalCheck();
            }
            return createEvidence(root.node);
        }

        private static Evidence createEvidence(Node root) {
            List<Span> spans = new ArrayList<>();
            root.appendSpans(Span.NO_PARENT, spans);
            return new Evidence(!root.result.equals(Results.FAIL), null, null, false, false, spans);
        }

        private void scheduleAction(long delayMs, Runnable action) {
            events.add(new Event(nowMs + delayMs, eventCount++, action));
        }

        private void runEvents() {
            while (!events.isEmpty()) {
                Event event = events.remove();
                nowMs = event.timeMs();
                event.action().run();
            }
        }

        /** One execution of a handler. Each {@code next} is the continuation of a statement. */
        private final class Execution {
            final Node node = new Node("handler", new SpanKind.Internal(null, true), nowMs);
            private final Invocation invocation;
            private final int service;
            private final int argument;
            private final String pathPrefix;
            private final Runnable onReturn;
            private int failureCount;
            private int successCount;
            private int timeoutCount;
            private boolean hasLastCallFailed;

            /** Starts the handler for {@code input}, which has the form SERVICE?ARGUMENT. */
            Execution(Invocation invocation, String input, String pathPrefix, Runnable onReturn) {
                this.invocation = invocation;
                this.service = Integer.parseInt(input.substring(0, input.indexOf('?')));
                this.argument = Integer.parseInt(input.substring(input.indexOf('?') + 1));
                this.pathPrefix = pathPrefix;
                this.onReturn = onReturn;
                if (target.countsExecutions()) {
                    incrementCounter("execution", "executions");
                }
                scheduleAction(1, () -> runStatements(0));
            }

            private void runStatements(int index) {
                List<Statement> statements = target.programs().get(service).statements();
                if (index == statements.size()) {
                    returnResult(HandlerProgram.OK);
                } else {
                    runStatement(statements.get(index), "if-" + index, () -> runStatements(index + 1));
                }
            }

            private void runStatement(Statement statement, String position, Runnable next) {
                if (statement instanceof Call call) {
                    runCall(call, 1, next);
                } else if (statement instanceof HandlerProgram.Parallel parallel) {
                    int endCount =
                            failureCount + successCount + parallel.calls().size();
                    int failureCountBefore = failureCount;
                    parallel.calls()
                            .forEach(call -> runCall(call, 1, () -> {
                                if (failureCount + successCount == endCount) {
                                    hasLastCallFailed = failureCount > failureCountBefore;
                                    next.run();
                                }
                            }));
                } else if (statement instanceof HandlerProgram.Loop loop) {
                    runLoop(loop, 0, next);
                } else if (statement instanceof HandlerProgram.Cached cached) {
                    runCached(cached.call(), next);
                } else if (statement instanceof HandlerProgram.If branch
                        && evaluateCondition(position, branch.condition())) {
                    runStatement(branch.body(), position + "-body", next);
                } else if (statement instanceof HandlerProgram.Sleep sleep) {
                    scheduleAction(sleep.durationMs(), next);
                } else if (statement instanceof HandlerProgram.Return exit) {
                    returnResult(exit.result());
                } else {
                    next.run();
                }
            }

            private void runLoop(HandlerProgram.Loop loop, int index, Runnable next) {
                runCall(loop.calls().get(index), 1, () -> {
                    if (index + 1 == loop.calls().size()
                            || evaluateCondition(
                                    "after-" + loop.calls().get(index).name(), loop.exitCondition())) {
                        next.run();
                    } else {
                        runLoop(loop, index + 1, next);
                    }
                });
            }

            private void runCached(Call call, Runnable next) {
                if (testCounter("cached-" + call.name(), service + "cache", 1, false)) {
                    next.run();
                    return;
                }
                runCall(call, 1, () -> {
                    if (!hasLastCallFailed) {
                        incrementCounter("store-" + call.name(), "cache");
                    }
                    next.run();
                });
            }

            private void runCall(Call call, int attemptNumber, Runnable next) {
                runAttempt(call, attemptNumber, result -> {
                    timeoutCount += result.equals(Results.TIMEOUT) ? 1 : 0;
                    if (attemptNumber < call.attemptCount()
                            && call.retriedResults().contains(result)) {
                        scheduleAction(attemptNumber * call.backoffMs(), () -> runCall(call, attemptNumber + 1, next));
                        return;
                    }
                    hasLastCallFailed = !result.equals(HandlerProgram.OK);
                    if (hasLastCallFailed) {
                        failureCount++;
                        if (target.countsFailures()) {
                            incrementCounter("failed-" + call.name(), "failures");
                        }
                    } else {
                        successCount++;
                    }
                    next.run();
                });
            }

            private void runAttempt(Call call, int attemptNumber, Consumer<String> onResult) {
                String name = call.name() + "@" + attemptNumber;
                String path = pathPrefix + name;
                String instance = "s" + call.service() + "." + attemptNumber % call.replicaCount();
                String input = call.service() + "?" + call.argument();
                Node attempt = new Node(name, new SpanKind.Rpc(instance, 0, 0, input), nowMs);
                node.children.add(attempt);
                Consumer<String> endAttempt = result -> {
                    if (attempt.result.isEmpty()) {
                        attempt.result = result;
                        attempt.endMs = nowMs;
                        onResult.accept(result);
                    }
                };
                // The second event follows that of a response which arrives in the last millisecond.
                scheduleAction(call.timeoutMs(), () -> scheduleAction(0, () -> endAttempt.accept(Results.TIMEOUT)));
                Stub stub = invocation.findStub(path);
                if (stub != null) {
                    if (stub.action() != Stub.Action.DROP) {
                        String result = Objects.requireNonNullElse(stub.result(), Results.UNAVAILABLE);
                        scheduleAction(2 * LATENCY_MS + stub.delayMs(), () -> endAttempt.accept(result));
                    }
                } else if (!hasFault(FaultKind.DROP_REQUEST, path)) {
                    scheduleAction(LATENCY_MS, () -> deliverRequest(attempt, instance, input, path, endAttempt));
                }
            }

            private void deliverRequest(
                    Node attempt, String instance, String input, String path, Consumer<String> endAttempt) {
                Consumer<String> sendResponse = result -> {
                    if (!hasFault(FaultKind.DROP_RESPONSE, path)) {
                        scheduleAction(LATENCY_MS, () -> endAttempt.accept(result));
                    }
                };
                if (hasFault(FaultKind.CRASH, instance)) {
                    sendResponse.accept(Results.UNAVAILABLE);
                } else {
                    Runnable respond = () -> sendResponse.accept(attempt.children.get(0).result);
                    attempt.children.add(new Execution(invocation, input, path + "/", respond).node);
                }
            }

            private void returnResult(String result) {
                node.result = service > 0 ? result : result.equals(HandlerProgram.ERROR) ? Results.FAIL : Results.PASS;
                node.endMs = nowMs;
                onReturn.run();
            }

            private boolean evaluateCondition(String position, Condition condition) {
                return isAtLeast(position, condition.variable(), condition.value())
                        && !(condition.isExact() && isAtLeast(position, condition.variable(), condition.value() + 1));
            }

            private boolean isAtLeast(String position, HandlerProgram.Variable variable, int value) {
                return switch (variable) {
                    case FAILURE_COUNT -> failureCount >= value;
                    case SUCCESS_COUNT -> successCount >= value;
                    case TIMEOUT_COUNT -> timeoutCount >= value;
                    case LAST_CALL_FAILED -> (hasLastCallFailed ? 1 : 0) >= value;
                    case ARGUMENT -> argument >= value;
                    case SERVICE_FAILURE_COUNT ->
                        testCounter(position + "-" + value, service + "failures", value, false);
                    case SERVICE_EXECUTION_COUNT ->
                        testCounter(position + "-" + value, service + "executions", value, false);
                };
            }

            void runFinalCheck() {
                int index = 0;
                for (String key : target.check().keys()) {
                    int count = 0;
                    while (count < MAX_CHECKED_COUNT && testCounter(key + "-" + count, key, count + 1, true)) {
                        count++;
                    }
                    index = index * (MAX_CHECKED_COUNT + 1) + count;
                }
                node.result = target.check().failures().get(index) ? Results.FAIL : Results.PASS;
            }

            private boolean hasFault(FaultKind kind, String subject) {
                return invocation.faults().contains(new Fault(kind, subject));
            }

            private void incrementCounter(String spanName, String name) {
                writeTimesByKey
                        .computeIfAbsent(service + name, key -> new ArrayList<>())
                        .add(nowMs);
                addAccess(spanName, new SpanKind.CounterAdd(service + name), nowMs, Results.OK);
            }

            /** A test sees only the writes of earlier milliseconds, unless it {@code isFinal}. */
            private boolean testCounter(String spanName, String key, int atLeast, boolean isFinal) {
                long count = writeTimesByKey.getOrDefault(key, List.of()).stream()
                        .filter(timeMs -> isFinal || timeMs < nowMs)
                        .count();
                boolean isTrue =
                        trueTests != null && pathPrefix.isEmpty() ? trueTests.contains(spanName) : count >= atLeast;
                addAccess(
                        spanName,
                        new SpanKind.CounterTest(key, atLeast, isFinal),
                        isFinal ? node.endMs : nowMs,
                        String.valueOf(isTrue));
                return isTrue;
            }

            private void addAccess(String spanName, SpanKind kind, long timeMs, String result) {
                Node access = new Node(spanName, kind, timeMs);
                access.endMs = timeMs;
                access.result = result;
                node.children.add(access);
            }
        }
    }
}
