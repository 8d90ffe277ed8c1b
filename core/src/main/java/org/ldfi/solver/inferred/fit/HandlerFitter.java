package org.ldfi.solver.inferred.fit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.ldfi.solver.inferred.model.HandlerModel;

/** Chooses the shape, with its deadlines, under which a handler's delays are most nearly constant. */
public final class HandlerFitter {
    /** The share of the error that a deadline must remove. One that removes less fits a wrong shape by chance. */
    private static final double MIN_DEADLINE_GAIN = 0.1;
    /** Each deadline costs a fit for every part of the shape. */
    private static final int MAX_DEADLINE_COUNT = 12;
    /** A sequence longer than this gets no deadline over a part of it. */
    private static final int MAX_SPLIT_GROUP_SIZE = 10;

    private final List<Row> rows;
    private final AttemptTimes times;

    /** The first of {@code rows} is the execution in which every call has its normal result. */
    public HandlerFitter(List<Row> rows) {
        this.rows = rows;
        this.times = new AttemptTimes(rows);
    }

    public HandlerModel fitModel() {
        ShapeFit best = null;
        for (ShapeFit plain : fitPlainShapes()) {
            ShapeFit fit = addDeadlines(plain);
            best = best == null || isBetter(fit, best) ? fit : best;
            if (best.getError() == 0) {
                break;
            }
        }
        best = best == null ? new ShapeFit(null, times) : best;
        CallSequence sequence = best.getError() == 0 ? null : CallSequence.findSequence(rows);
        if (sequence != null) {
            ShapeFit fit = sequence.fitShape();
            best = isBetter(best, fit) ? best : fit;
        }
        return best.getModel();
    }

    /** Fits the shapes without deadlines, whose search is expensive. If one of them is exact, it is the only one returned. */
    private List<ShapeFit> fitPlainShapes() {
        List<ShapeFit> fits = new ArrayList<>();
        for (Shape shape : listShapes()) {
            ShapeFit fit = fitShape(shape);
            if (fit.getError() == 0) {
                return List.of(fit);
            }
            fits.add(fit);
        }
        return fits;
    }

    /** Lists the shapes that the rows allow, the most likely first. */
    private Set<Shape> listShapes() {
        Set<Shape> shapes = new LinkedHashSet<>();
        long normalMs = rows.get(0).trace().durationMs();
        for (boolean joinsAttempts : List.of(true, false)) {
            List<Shape.Call> calls = CallOrder.listCalls(rows, joinsAttempts);
            if (calls.isEmpty() || (!joinsAttempts && !hasInterleavedCalls(shapes))) {
                break;
            }
            CallOrder order = new CallOrder(calls, rows);
            for (long maxDurationMs : List.of(Long.MAX_VALUE, 4 * normalMs + 20, 2 * normalMs + 4, normalMs, 0L)) {
                for (boolean needsWait : List.of(true, false)) {
                    Shape shape = order.findShape(maxDurationMs, needsWait);
                    if (shape != null) {
                        shapes.add(shape);
                    }
                }
            }
            Optional.ofNullable(order.findFallbackShape()).ifPresent(shapes::add);
            if (shapes.isEmpty()) {
                shapes.add(new Shape.Group(List.copyOf(calls), true));
            }
        }
        return shapes;
    }

    /** Calls that take turns, as in a loop, look like a parallel group whose members never start together. */
    private boolean hasInterleavedCalls(Set<Shape> shapes) {
        return fitShape(shapes.iterator().next()).getError() > 0;
    }

    private ShapeFit fitShape(Shape shape) {
        return new ShapeFit(shape, times);
    }

    private static boolean isBetter(ShapeFit fit, ShapeFit other) {
        return fit.getError() < other.getError();
    }

    private ShapeFit addDeadlines(ShapeFit initial) {
        ShapeFit best = initial;
        for (int count = 0;
                count < MAX_DEADLINE_COUNT && !best.getEarlyActions().isEmpty();
                count++) {
            ShapeFit current = best;
            ShapeFit next = listDeadlineShapes(current).stream()
                    .map(this::fitShape)
                    .min(Comparator.comparingDouble(ShapeFit::getError))
                    .orElse(current);
            if (next.getError() >= (1 - MIN_DEADLINE_GAIN) * current.getError()) {
                break;
            }
            best = next;
        }
        return best;
    }

    /** Puts a deadline around each part, and each range of a sequence, that was still running when something went on. */
    private List<Shape> listDeadlineShapes(ShapeFit fit) {
        List<Shape> shapes = new ArrayList<>();
        Shape whole = getShape(fit);
        whole.streamShapes().forEach(part -> {
            for (long timeoutMs : estimateTimeouts(fit, part, part)) {
                shapes.add(whole.replaceShape(part, new Shape.Deadline(part, timeoutMs)));
            }
            if (part instanceof Shape.Group group
                    && !group.isParallel()
                    && group.children().size() <= MAX_SPLIT_GROUP_SIZE) {
                addRangeDeadlines(fit, group, shapes);
            }
        });
        return shapes;
    }

    private void addRangeDeadlines(ShapeFit fit, Shape.Group group, List<Shape> shapes) {
        List<Shape> children = group.children();
        for (int from = 0; from < children.size(); from++) {
            for (int to = from + 2; to <= children.size() && to - from < children.size(); to++) {
                for (long timeoutMs : estimateTimeouts(fit, children.get(from), children.get(to - 1))) {
                    List<Shape> regrouped = new ArrayList<>(children.subList(0, from));
                    regrouped.add(new Shape.Deadline(new Shape.Group(children.subList(from, to), false), timeoutMs));
                    regrouped.addAll(children.subList(to, children.size()));
                    shapes.add(getShape(fit).replaceShape(group, new Shape.Group(regrouped, false)));
                }
            }
        }
    }

    /** Returns the typical and the least time from the start of {@code first} to an early action before the end of {@code last}. */
    private Set<Long> estimateTimeouts(ShapeFit fit, Shape first, Shape last) {
        long[] startsMs = fit.getInterval(first).startsMs();
        long[] endsMs = fit.getInterval(last).endsMs();
        Estimate timeout = new Estimate();
        long minMs = Long.MAX_VALUE;
        for (ShapeFit.EarlyAction action : fit.getEarlyActions()) {
            if (action.readyMs() >= startsMs[action.row()] && action.readyMs() < endsMs[action.row()]) {
                timeout.addSample(action.readyMs() - startsMs[action.row()]);
                minMs = Math.min(minMs, action.readyMs() - startsMs[action.row()]);
            }
        }
        return timeout.isEmpty() ? Set.of() : new LinkedHashSet<>(List.of(timeout.getValueMs(), minMs));
    }

    private static Shape getShape(ShapeFit fit) {
        return Objects.requireNonNull(fit.getShape());
    }
}
