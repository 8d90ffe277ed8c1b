package org.ldfi.solver.guarded.family;

import static org.ldfi.solver.guarded.family.RunGraph.START;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.FailurePath;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.SpanKind;

/**
 * Finds the failed call that a late handler waited for, as {@link FailurePath} names it, for all runs of that handler at once: it
 * is the first in the longest child that has one.
 */
final class SlowestCalls {
    /** The name of a call or a child that differs between the runs. No span has it. */
    static final String VARIOUS = "\0";

    private static final Delay NONE = new Delay(null, true, 0, 0, "", 0, START);

    /** A failed call. Of its attempt's kind, a cause reads only whether it has an endpoint. */
    record Call(String name, SpanKind.Rpc kind) {
        boolean isSameCall(Call other) {
            return name.equals(other.name) && (kind.endpoint() == null) == (other.kind.endpoint() == null);
        }

        Call unite(Call other) {
            return isSameCall(other) ? this : new Call(VARIOUS, kind);
        }
    }

    /**
     * @param call null if no run has a failed call
     * @param mayBeAbsent whether some run has none
     * @param minMs the range of the durations of the child that holds the call
     * @param childName the name of that child, which breaks ties within a stage
     * @param usage has bits in the regions whose faults may decide the name
     * @param slot that of the child
     */
    record Delay(
            @Nullable Call call, boolean mayBeAbsent, int minMs, int maxMs, String childName, int usage, int slot) {}

    /** The slots of children whose ranges do not show which is the longest. */
    final IntArrayList tiedSlots = new IntArrayList();

    private final Program program;
    private final RunGraph graph;
    private final Int2ObjectOpenHashMap<Delay> memo = new Int2ObjectOpenHashMap<>();

    SlowestCalls(Program program, RunGraph graph) {
        this.program = program;
        this.graph = graph;
    }

    /** Returns whether the handler in {@code operation}, which is one of an attempt, succeeds too late. */
    boolean hasLateSuccess(int operation) {
        return graph.getOperator(operation) == RunGraph.LATE
                && !program.isFailure(graph.getResult(graph.getRight(operation)));
    }

    /** Requires a slot that is not that of a failed attempt. */
    Delay findDelay(int slot) {
        if (!graph.hasFlag(slot, RunGraph.FAILED_ATTEMPT)) {
            return NONE;
        }
        Delay delay = memo.get(slot);
        if (delay == null) {
            delay = findInOperation(graph.getFirstOperation(slot));
            for (int operation = graph.getNextOperation(graph.getFirstOperation(slot));
                    operation != START;
                    operation = graph.getNextOperation(operation)) {
                delay = uniteDelays(delay, findInOperation(operation));
            }
            memo.put(slot, delay);
        }
        return delay;
    }

    private Delay findInOperation(int operation) {
        int shapeId = graph.getShapeId(operation);
        int slot = graph.getRight(operation);
        Delay left = findDelay(graph.getLeft(operation));
        Delay right = shapeId == Shape.NO_ID ? findDelay(slot) : findInChild(program.shapes[shapeId], slot);
        if (left.call == null || right.call == null) {
            return left.call == null ? right : left;
        }
        boolean hasNames = !left.childName.equals(VARIOUS) && !right.childName.equals(VARIOUS);
        int order = graph.getOperator(operation) == RunGraph.SEQUENCE
                ? -1
                : hasNames ? left.childName.compareTo(right.childName) : 0;
        if (isSlower(left, right, order < 0)) {
            return left;
        } else if (isSlower(right, left, order > 0)) {
            return right;
        }
        tiedSlots.add(left.slot);
        tiedSlots.add(right.slot);
        return mergeDelays(left, right, left.call.unite(right.call), left.mayBeAbsent && right.mayBeAbsent);
    }

    private Delay findInChild(Shape shape, int slot) {
        Delay inner = shape.spec.kind() instanceof SpanKind.Rpc rpc && program.isFailure(graph.getResult(slot))
                ? findInFailedAttempt(new Call(SpanNames.getCallName(shape.spec.name()), rpc), slot)
                : findDelay(slot);
        return inner.call == null
                ? inner
                : new Delay(
                        inner.call,
                        inner.mayBeAbsent,
                        graph.getMinMs(slot),
                        graph.getMaxMs(slot),
                        shape.spec.name(),
                        inner.usage,
                        slot);
    }

    /** The cause names the attempt itself, unless its handler waited for a further call. */
    private Delay findInFailedAttempt(Call own, int slot) {
        Call call = null;
        for (int operation = graph.getFirstOperation(slot);
                operation != START;
                operation = graph.getNextOperation(operation)) {
            Delay inner = hasLateSuccess(operation) ? findDelay(graph.getRight(operation)) : NONE;
            Call named = inner.call == null ? own : inner.mayBeAbsent ? own.unite(inner.call) : inner.call;
            if (inner.call != null && own.kind.timeoutMs() == 0) {
                // The tracer takes an attempt that ends at time 0 for one without times.
                named = new Call(VARIOUS, own.kind);
            }
            call = call == null ? named : call.unite(named);
        }
        return new Delay(call, false, 0, 0, "", graph.getUsage(slot), slot);
    }

    private static Delay uniteDelays(Delay left, Delay right) {
        if (left.call == null || right.call == null) {
            Delay only = left.call == null ? right : left;
            return new Delay(only.call, true, only.minMs, only.maxMs, only.childName, only.usage, only.slot);
        }
        return mergeDelays(left, right, left.call.unite(right.call), left.mayBeAbsent || right.mayBeAbsent);
    }

    private static Delay mergeDelays(Delay left, Delay right, Call call, boolean mayBeAbsent) {
        return new Delay(
                call,
                mayBeAbsent,
                Math.min(left.minMs, right.minMs),
                Math.max(left.maxMs, right.maxMs),
                left.childName.equals(right.childName) ? left.childName : VARIOUS,
                left.usage | right.usage,
                left.slot);
    }

    private static boolean isSlower(Delay delay, Delay other, boolean winsTies) {
        return !delay.mayBeAbsent
                && other.maxMs < RunGraph.MAX_MS
                && (delay.minMs > other.maxMs || (winsTies && delay.minMs == other.maxMs));
    }
}
