package org.ldfi.solver.inferred.fit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.solver.inferred.model.Access;
import org.ldfi.solver.inferred.model.Decision;
import org.ldfi.solver.inferred.model.HandlerModel;
import org.ldfi.solver.inferred.model.Node;
import org.ldfi.solver.inferred.model.Step;
import org.ldfi.solver.inferred.model.Trace;
import org.ldfi.solver.inferred.model.Values;

/** Fits a model of one shape. It replays all rows through the shape at once, and fits each decision when it gets there. */
final class ShapeFit {
    /** A decision on a count of fewer results needs only a few rules without one. */
    private static final int MIN_COUNTED_GROUP_SIZE = 5;

    /** Something that a row did at {@code readyMs} plus its usual delay, before what it should wait for had ended. */
    record EarlyAction(int row, long readyMs) {}

    /** The start of an attempt or an access. */
    private record Start(String subject, long timeMs) {}

    /** For each row, when a shape started and ended. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Interval(long[] startsMs, long[] endsMs) {}

    private final List<Row> rows;
    private final AttemptTimes times;
    private final AccessPlacement placement;
    private final BitSet allRows = new BitSet();
    private final @Nullable Shape shape;
    private final BitSet attemptFeatures = new BitSet();
    private final BitSet callFeatures = new BitSet();
    private final List<List<Integer>> groups = new ArrayList<>();

    private final List<EarlyAction> earlyActions = new ArrayList<>();
    private final Map<Shape, Interval> intervals = new HashMap<>();
    private final HandlerModel model;
    private int featureCount;
    private double error;

    ShapeFit(@Nullable Shape shape, AttemptTimes times) {
        this.shape = shape;
        this.times = times;
        rows = times.getRows();
        placement = new AccessPlacement(rows);
        allRows.set(0, rows.size());
        // A call has a feature of its own, and so do its parent and, for an access, its node and that node's parent.
        int maxFeatureCount = 3 * placement.countUnplaced()
                + (shape == null
                        ? 0
                        : shape.streamShapes()
                                .mapToInt(each -> each instanceof Shape.Call call
                                        ? call.attemptNames().size() + 2
                                        : 1)
                                .sum());
        Replay replay = new Replay(new String[rows.size()][maxFeatureCount], new long[rows.size()], new BitSet());
        Node body = shape == null
                ? fitAccessNode(() -> placement.takeAccess(replay, allRows, Set.of()), replay)
                : fitPart(shape, Set.of(), replay);
        Node rest = fitAccessNode(placement::takeRemainingAccess, replay);
        body = body == null ? rest : joinNodes(body, rest);
        DecisionFit fit = new DecisionFit();
        for (int row = 0; row < rows.size(); row++) {
            Trace trace = rows.get(row).trace();
            fit.addAction(replay.features()[row], trace.value(), trace.durationMs() - replay.timesMs()[row]);
        }
        Decision result = finishDecision(fit, replay.visible(), featureCount, featureCount);
        for (int row = 0; row < rows.size(); row++) {
            Trace trace = rows.get(row).trace();
            checkWait(row, trace.durationMs() - fit.getDelayMs(trace.value()), replay);
        }
        model = new HandlerModel(body, result);
    }

    HandlerModel getModel() {
        return model;
    }

    @Nullable
    Shape getShape() {
        return shape;
    }

    double getError() {
        return error;
    }

    List<EarlyAction> getEarlyActions() {
        return earlyActions;
    }

    Interval getInterval(Shape part) {
        return Objects.requireNonNull(intervals.get(part));
    }

    /** Fits {@code part} with the accesses before and after it. {@code laterAttempts} wait for its end. */
    private Node fitPart(Shape part, Set<String> laterAttempts, Replay replay) {
        Set<String> waitingAttempts = addAttemptNames(laterAttempts, part.streamAttemptNames());
        Node before = fitAccessNode(() -> placement.takeAccess(replay, allRows, waitingAttempts), replay);
        long[] startsMs = replay.timesMs().clone();
        Node node;
        if (part instanceof Shape.Call call) {
            node = fitCall(call, laterAttempts, replay);
        } else if (part instanceof Shape.Group group) {
            node = fitGroup(group.children(), group.isParallel(), laterAttempts, replay);
            groups.add(IntStream.range(node.from(), node.to())
                    .filter(callFeatures::get)
                    .boxed()
                    .toList());
        } else {
            node = fitDeadline((Shape.Deadline) part, replay);
        }
        intervals.put(part, new Interval(startsMs, replay.timesMs().clone()));
        node = before == null ? node : joinNodes(before, node);
        return joinNodes(node, fitAccessNode(() -> placement.takeAccess(replay, allRows, laterAttempts), replay));
    }

    /** Only the placement of accesses reads the names. */
    private Set<String> addAttemptNames(Set<String> names, Stream<String> addedNames) {
        return placement.countUnplaced() == 0
                ? names
                : Stream.concat(names.stream(), addedNames).collect(Collectors.toSet());
    }

    private Node joinNodes(Node first, @Nullable Node second) {
        return second == null ? first : new Node.Pair(first, second, false, first.from(), ++featureCount);
    }

    /** Builds a balanced tree, so that the search meets few combinations at each span. */
    private Node fitGroup(List<Shape> children, boolean isParallel, Set<String> laterAttempts, Replay replay) {
        if (children.size() == 1) {
            return fitPart(children.get(0), laterAttempts, replay);
        }
        int middle = (children.size() + 1) / 2;
        Replay secondReplay = isParallel ? replay.forkReplay() : replay;
        List<Shape> rest = children.subList(middle, children.size());
        Node first = fitGroup(
                children.subList(0, middle),
                isParallel,
                isParallel
                        ? laterAttempts
                        : addAttemptNames(laterAttempts, rest.stream().flatMap(Shape::streamAttemptNames)),
                replay);
        Node second = fitGroup(rest, isParallel, laterAttempts, secondReplay);
        Arrays.setAll(
                replay.timesMs(),
                row -> Math.max(replay.timesMs()[row], secondReplay.timesMs()[row]));
        replay.visible().or(secondReplay.visible());
        return new Node.Pair(first, second, isParallel, first.from(), ++featureCount);
    }

    private Node fitDeadline(Shape.Deadline deadline, Replay replay) {
        long[] startsMs = replay.timesMs().clone();
        Node child = fitPart(deadline.child(), Set.of(), replay);
        int own = featureCount++;
        for (int row = 0; row < rows.size(); row++) {
            // The decisions inside are already fitted, so their features can be overwritten.
            replay.features()[row][own] = Values.IN_TIME;
            if (replay.timesMs()[row] > startsMs[row] + deadline.timeoutMs()) {
                replay.timesMs()[row] = startsMs[row] + deadline.timeoutMs();
                Arrays.fill(replay.features()[row], child.from(), own + 1, Values.EXPIRED);
            }
        }
        replay.visible().set(own);
        return new Node.Deadline(child, deadline.timeoutMs(), child.from(), own + 1);
    }

    private Node fitCall(Shape.Call call, Set<String> laterAttempts, Replay replay) {
        int from = featureCount;

        Estimate roundTrip = times.getRoundTrip(call);
        List<Step> steps = new ArrayList<>();
        BitSet active = (BitSet) allRows.clone();
        String[] lastValues = new String[rows.size()];
        Arrays.fill(lastValues, Values.ABSENT);
        for (String name : call.attemptNames()) {
            Step previous = steps.isEmpty() ? null : steps.get(steps.size() - 1);
            int feature = featureCount++;
            Decision decision = fitStart(name, from, previous == null ? feature : previous.feature(), active, replay);
            for (int row = 0; row < rows.size(); row++) {
                Trace.Attempt attempt = active.get(row) ? rows.get(row).trace().findAttempt(name) : null;
                active.set(row, attempt != null);
                replay.features()[row][feature] = attempt == null ? Values.ABSENT : attempt.value();
                if (attempt != null) {
                    lastValues[row] = attempt.value();
                    replay.timesMs()[row] = attempt.endMs();
                }
            }
            attemptFeatures.set(feature);
            replay.visible().set(feature);
            Set<String> waitingAttempts =
                    addAttemptNames(laterAttempts, call.attemptNames().stream().skip(steps.size() + 1L));
            List<Access> accesses = fitAccesses(
                    () -> placement.takeAccess(replay, active, waitingAttempts), from, feature, active, replay);
            long timeoutMs = times.measureTimeout(name, previous == null ? Integer.MAX_VALUE : previous.timeoutMs());
            // If no answer is ever in time, the latency is only known to be too long for the timeout.
            long latencyMs = roundTrip.isEmpty() ? timeoutMs / 2 + 1 : (roundTrip.getValueMs() + 1) / 2;
            steps.add(new Step(
                    CallSequence.removePosition(name), call.name(), feature, decision, timeoutMs, latencyMs, accesses));
        }
        int own = featureCount++;
        for (int row = 0; row < rows.size(); row++) {
            replay.features()[row][own] = lastValues[row];
        }
        callFeatures.set(own);
        replay.visible().set(from, steps.size() > 1);
        replay.visible().set(own);
        return new Node.Call(call.name(), List.copyOf(steps), from, own + 1);
    }

    private Decision fitStart(String name, int callFrom, int recentFrom, BitSet active, Replay replay) {
        List<@Nullable Start> starts = new ArrayList<>();
        for (Row row : rows) {
            Trace.Attempt attempt = row.trace().findAttempt(name);
            starts.add(attempt == null ? null : new Start(attempt.input(), attempt.startMs()));
        }
        return fitStarts(starts, callFrom, recentFrom, active, replay);
    }

    private @Nullable Node fitAccessNode(Supplier<@Nullable String> names, Replay replay) {
        int from = featureCount;
        List<Access> accesses = fitAccesses(names, from, from, allRows, replay);
        return accesses.isEmpty() ? null : new Node.Accesses(accesses, from, ++featureCount);
    }

    /** Fits each access that {@code names} returns, until it returns null. */
    private List<Access> fitAccesses(
            Supplier<@Nullable String> names, int callFrom, int recentFrom, BitSet active, Replay replay) {
        List<Access> accesses = new ArrayList<>();
        for (String name = names.get(); name != null; name = names.get()) {
            int feature = featureCount++;
            List<@Nullable Start> starts = new ArrayList<>();
            Access.Operation operation = null;
            for (int row = 0; row < rows.size(); row++) {
                Trace.CounterAccess made = rows.get(row).trace().findAccess(name);
                starts.add(made == null ? null : new Start(name, made.timeMs()));
                replay.features()[row][feature] = made == null ? Values.ABSENT : made.value();
                operation = made == null ? operation : made.operation();
            }
            Access access = new Access(
                    name,
                    Objects.requireNonNull(operation),
                    feature,
                    fitStarts(starts, callFrom, recentFrom, active, replay));
            Arrays.setAll(
                    replay.timesMs(),
                    row -> starts.get(row) == null
                            ? replay.timesMs()[row]
                            : Math.max(
                                    replay.timesMs()[row],
                                    Objects.requireNonNull(starts.get(row)).timeMs()));
            replay.visible().set(feature, access.isTest());
            accesses.add(access);
        }
        return List.copyOf(accesses);
    }

    /** Fits the decision to make an attempt or an access, to its start in each row. */
    private Decision fitStarts(
            List<@Nullable Start> starts, int callFrom, int recentFrom, BitSet active, Replay replay) {
        DecisionFit fit = new DecisionFit();
        active.stream().forEach(row -> {
            Start start = starts.get(row);
            if (start == null) {
                fit.addSkip(replay.features()[row]);
            } else {
                fit.addAction(replay.features()[row], start.subject(), start.timeMs() - replay.timesMs()[row]);
            }
        });
        Decision decision = finishDecision(fit, replay.visible(), callFrom, recentFrom);
        for (int row = 0; row < rows.size(); row++) {
            Start start = starts.get(row);
            if (start != null && active.get(row)) {
                checkWait(row, start.timeMs() - fit.getDelayMs(start.subject()), replay);
            } else if (start != null) {
                error += DecisionFit.CONFLICT_ERROR;
            }
        }
        return decision;
    }

    /** Tries the features from {@code recentFrom} on, then also earlier tests and last results of calls, then all attempts. */
    private Decision finishDecision(DecisionFit fit, BitSet visible, int callFrom, int recentFrom) {
        int[] latestFirst = IntStream.iterate(visible.length() - 1, each -> each >= 0, each -> each - 1)
                .filter(visible::get)
                .toArray();
        int[] summaries = Arrays.stream(latestFirst)
                .filter(each -> each >= callFrom || !attemptFeatures.get(each))
                .toArray();
        int[] all = IntStream.concat(Arrays.stream(summaries), Arrays.stream(latestFirst))
                .distinct()
                .toArray();
        Decision decision = fit.fitDecision(
                List.of(
                        Arrays.stream(latestFirst)
                                .filter(each -> each >= recentFrom)
                                .toArray(),
                        summaries,
                        all),
                listGroups(summaries));
        error += fit.sumErrors();

        return decision;
    }

    /** Returns the large groups of calls whose results are among {@code features}, and those results all together. */
    private List<List<Integer>> listGroups(int[] features) {
        List<Integer> all = Arrays.stream(features)
                .filter(callFeatures::get)
                .sorted()
                .boxed()
                .toList();
        return Stream.concat(groups.stream(), Stream.of(all))
                .filter(group -> group.size() >= MIN_COUNTED_GROUP_SIZE)
                .distinct()
                .toList();
    }

    private void checkWait(int row, long readyMs, Replay replay) {
        if (readyMs < replay.timesMs()[row]) {
            earlyActions.add(new EarlyAction(row, readyMs));
        }
    }
}
