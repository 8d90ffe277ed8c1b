package org.ldfi.solver.guarded.family;

import static org.ldfi.solver.guarded.family.RunGraph.START;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.FailurePath;
import org.ldfi.lineage.SurvivingTrace;
import org.ldfi.model.Cause;
import org.ldfi.model.Results;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;

/**
 * Finds the one cause of all runs of some failing slots, if they have one. It shows {@link FailurePath} a lazy trace, without the
 * children that the tracer does not read. Where the runs still differ, the trace makes a choice, and the tracer runs again for
 * each other choice.
 */
final class CauseFinder {
    /** With more variants of one span's children, or more traces, dividing the family costs less. */
    private static final int MAX_VARIANT_COUNT = 48;

    private static final int MAX_TRACE_COUNT = 200;

    /** The tracer compares only the end of a timed span with that of its child, so the times need only keep that order. */
    static final long ROOT_END_MS = 1L << 60;

    static final long END_DISTANCE_MS = 1L << 40;

    /** @param differingUsage if there is no one cause, has bits in the regions whose faults may decide it */
    record Outcome(@Nullable Cause cause, int differingUsage, IntList tiedSlots) {}

    /** A child that the tracer reads. Stages are numbered only to tell them apart. */
    private record Item(Shape shape, int slot, int stage) {}

    private record Listing(int slot, boolean isReadWhole) {}

    private static final class TooManyVariantsException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        TooManyVariantsException() {
            super("a span has more than " + MAX_VARIANT_COUNT + " variants", null, false, false);
        }
    }

    private final Program program;
    private final RunGraph graph;
    private final SlowestCalls slowestCalls;
    private final Map<Listing, List<List<Item>>> variantsByListing = new HashMap<>();

    /** The choices of the current trace, and the number of options of each. */
    private final IntArrayList choices = new IntArrayList();

    private final IntArrayList optionCounts = new IntArrayList();
    private int choiceCount;
    private int changedChoice = -1;
    private int differingUsage;
    private int variousUsage;

    CauseFinder(Program program, RunGraph graph) {
        this.program = program;
        this.graph = graph;
        slowestCalls = new SlowestCalls(program, graph);
    }

    Outcome findCause(IntList roots) {
        Cause common = null;
        for (int traceCount = 0; traceCount < MAX_TRACE_COUNT; traceCount++) {
            choiceCount = 0;
            variousUsage = 0;
            Cause cause;
            try {
                int root = roots.getInt(chooseOption(roots.size(), () -> graph.getUsage(roots.getInt(0))));
                cause = traceCause(program, createNode(new Item(program.root.shape(), root, 0), ROOT_END_MS, true));
            } catch (TooManyVariantsException exception) {
                break;
            }
            if (cause == null) {
                break;
            } else if (cause.mechanism().contains(SlowestCalls.VARIOUS)) {
                return new Outcome(null, variousUsage, slowestCalls.tiedSlots);
            } else if (common != null && !common.equals(cause)) {
                break;
            }
            common = cause;
            if (!advanceChoices()) {
                return new Outcome(cause, 0, IntList.of());
            }
        }
        return new Outcome(null, differingUsage, IntList.of());
    }

    /** Returns null if the cause needs the whole trace: a lazy one shows only the slowest call of a late handler, and that call may be lost. */
    static @Nullable Cause traceCause(Program program, TraceNode root) {
        SurvivingTrace trace = new SurvivingTrace(root, program.exports);
        Cause cause = FailurePath.traceFailure(trace.getRoot()).cause().withoutFormerIds();
        return trace.hasLateHandler() ? null : cause;
    }

    private int chooseOption(int optionCount, IntSupplier findDifferingUsage) {
        if (optionCount == 1) {
            return 0;
        } else if (choiceCount == choices.size()) {
            choices.add(0);
            optionCounts.add(optionCount);
        } else if (choiceCount == changedChoice) {
            differingUsage = findDifferingUsage.getAsInt();
        }
        return choices.getInt(choiceCount++);
    }

    private boolean advanceChoices() {
        while (!choices.isEmpty() && choices.topInt() + 1 == optionCounts.topInt()) {
            choices.popInt();
            optionCounts.popInt();
        }
        if (!choices.isEmpty()) {
            choices.push(choices.popInt() + 1);
            changedChoice = choices.size() - 1;
        }
        return !choices.isEmpty();
    }

    private TraceNode createNode(Item item, long endMs, boolean isReadWhole) {
        Shape shape = item.shape;
        return new LazyTraceNode(
                shape.spec.name(),
                shape.children.length > 0 && shape.children[0].kind == Shape.Kind.BULKHEAD_TEST
                        ? shape.children[0].spec.kind()
                        : shape.spec.kind(),
                program.results.getName(graph.getResult(item.slot)),
                item.stage,
                endMs,
                () -> switch (shape.kind) {
                    case RULE, RACE -> listChildren(item, endMs, isReadWhole || isAttemptGroup(shape));
                    case RPC, DEADLINE -> listOperand(item, endMs);
                    default -> List.of();
                });
    }

    private List<TraceNode> listChildren(Item parent, long endMs, boolean isReadWhole) {
        List<List<Item>> variants = variantsByListing.get(new Listing(parent.slot, isReadWhole));
        if (variants == null) {
            int previousUsage = differingUsage;
            differingUsage = graph.getUsage(parent.slot);
            IntPredicate isRead =
                    isReadWhole ? result -> true : selectResults(program, parent.shape, graph.getResult(parent.slot));
            variants = List.copyOf(listVariants(parent.slot, isRead, new Int2ObjectOpenHashMap<>()));
            variantsByListing.put(new Listing(parent.slot, isReadWhole), variants);
            differingUsage = previousUsage;
        }
        List<List<Item>> options = variants;
        List<Item> chosen = options.get(chooseOption(options.size(), () -> {
            int option = choices.getInt(changedChoice);
            return findDifferingUsage(options.get(option), options.get(option - 1));
        }));
        List<TraceNode> children = new ArrayList<>();
        boolean followsFailure = isAttemptGroup(parent.shape);
        for (Item item : chosen) {
            // The tracer reads all results in a step that follows a failure, to see whether it only compensates.
            boolean mayCompensate = followsFailure
                    || chosen.stream()
                            .anyMatch(other ->
                                    other.stage < item.stage && program.isFailure(graph.getResult(other.slot)));
            children.add(createNode(item, endMs, mayCompensate));
        }
        children.sort(Comparator.comparingInt(TraceNode::getStage).thenComparing(TraceNode::getName));
        return children;
    }

    private int findDifferingUsage(List<Item> left, List<Item> right) {
        int usage = 0;
        for (Item item : left) {
            usage |= right.contains(item) ? 0 : graph.getUsage(item.slot);
        }
        for (Item item : right) {
            usage |= left.contains(item) ? 0 : graph.getUsage(item.slot);
        }
        return usage;
    }

    /** The tracer reads the failed children, those with their parent's result, and all children of a call or of the root. */
    static IntPredicate selectResults(Program program, Shape shape, int ownResult) {
        if (Arrays.stream(shape.children)
                .anyMatch(child -> child.kind == Shape.Kind.RPC
                        || child.kind == Shape.Kind.COUNTER_TEST
                        || isAttemptGroup(child))) {
            return result -> true;
        }
        return program.isFailure(ownResult) ? program::isFailure : result -> result == ownResult;
    }

    static boolean isAttemptGroup(Shape shape) {
        return shape.spec.name().startsWith("(attempt-");
    }

    private Set<List<Item>> listVariants(int slot, IntPredicate isRead, Int2ObjectOpenHashMap<Set<List<Item>>> memo) {
        Set<List<Item>> variants = slot == START ? Set.of(List.of()) : memo.get(slot);
        if (variants != null) {
            return variants;
        }
        variants = new LinkedHashSet<>();
        for (int operation = graph.getFirstOperation(slot);
                operation != START;
                operation = graph.getNextOperation(operation)) {
            int right = graph.getRight(operation);
            int shapeId = graph.getShapeId(operation);
            Set<List<Item>> seconds = shapeId == Shape.NO_ID
                    ? listVariants(right, isRead, memo)
                    : Set.of(
                            isRead.test(graph.getResult(right))
                                            && program.shapes[shapeId].kind != Shape.Kind.BULKHEAD_TEST
                                    ? List.of(new Item(program.shapes[shapeId], right, 0))
                                    : List.of());
            for (List<Item> first : listVariants(graph.getLeft(operation), isRead, memo)) {
                boolean isNextStage = graph.getOperator(operation) == RunGraph.SEQUENCE && !first.isEmpty();
                int stage = isNextStage ? first.get(first.size() - 1).stage + 1 : 0;
                for (List<Item> second : seconds) {
                    List<Item> items = new ArrayList<>(first);
                    second.forEach(item -> items.add(new Item(item.shape, item.slot, stage + item.stage)));
                    variants.add(items);
                }
            }
            if (variants.size() > MAX_VARIANT_COUNT) {
                throw new TooManyVariantsException();
            }
        }
        memo.put(slot, variants);
        return variants;
    }

    /** Returns the child of an attempt or a deadline, if it has one. */
    private List<TraceNode> listOperand(Item item, long endMs) {
        IntArrayList operations = new IntArrayList();
        for (int operation = graph.getFirstOperation(item.slot);
                operation != START;
                operation = graph.getNextOperation(operation)) {
            int added = operation;
            if (operations.intStream().noneMatch(other -> hasSameOperand(added, other))) {
                operations.add(operation);
            }
        }
        int operation = operations.getInt(chooseOption(operations.size(), () -> graph.getUsage(item.slot)));
        if (graph.getShapeId(operation) == Shape.NO_ID) {
            return List.of();
        }
        Item operand = new Item(item.shape.children[0], graph.getRight(operation), 0);
        long operandEndMs =
                endMs + (graph.getOperator(operation) == RunGraph.LATE ? END_DISTANCE_MS : -END_DISTANCE_MS);
        if (item.shape.kind == Shape.Kind.RPC && item.shape.timeoutMs == 0) {
            // The tracer takes an attempt that ends at time 0 for one without times.
            throw new TooManyVariantsException();
        } else if (item.shape.kind != Shape.Kind.RPC || !slowestCalls.hasLateSuccess(operation)) {
            return List.of(createNode(operand, operandEndMs, false));
        }
        String result = program.results.getName(graph.getResult(operand.slot));
        return List.of(new LazyTraceNode(
                operand.shape.spec.name(),
                SpanKind.Internal.PLAIN,
                result,
                0,
                operandEndMs,
                () -> listSlowestCall(operand.slot)));
    }

    private boolean hasSameOperand(int first, int second) {
        return graph.getRight(first) == graph.getRight(second)
                && (graph.getOperator(first) == RunGraph.LATE) == (graph.getOperator(second) == RunGraph.LATE);
    }

    /** Of a handler that succeeds too late, the tracer reads only the name of one failed call. */
    private List<TraceNode> listSlowestCall(int handler) {
        SlowestCalls.Delay delay = slowestCalls.findDelay(handler);
        SlowestCalls.Call call = delay.call();
        if (call == null || chooseOption(delay.mayBeAbsent() ? 2 : 1, () -> graph.getUsage(handler)) == 1) {
            return List.of();
        } else if (call.name().equals(SlowestCalls.VARIOUS) && variousUsage == 0) {
            variousUsage = delay.usage();
        }
        return List.of(new LazyTraceNode(call.name() + "@1", call.kind(), Results.TIMEOUT, 0, ROOT_END_MS, List::of));
    }
}
