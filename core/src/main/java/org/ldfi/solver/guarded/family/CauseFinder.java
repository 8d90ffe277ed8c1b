package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Reference2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.FailurePath;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.WorkMeter;
import org.ldfi.model.Cause;
import org.ldfi.model.Results;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;
import org.ldfi.solver.guarded.family.Runs.Pair;
import org.ldfi.solver.guarded.family.Runs.Span;

/**
 * Finds the one cause of all runs of a failing family, if they have one. It shows {@link FailurePath} a lazy trace, without the
 * children that the tracer does not read. Where the runs still differ, the trace makes a choice, and the tracer runs again for
 * each other choice.
 */
final class CauseFinder {
    /** With more variants of one span's children, or more traces, dividing the family costs less. */
    private static final int MAX_VARIANT_COUNT = 48;

    private static final int MAX_TRACE_COUNT = 200;

    /** The tracer compares only the end of a timed span with that of its child, so the times need only keep that order. */
    private static final long ROOT_END_MS = 1L << 60;

    private static final long END_DISTANCE_MS = 1L << 40;

    private final ResultTable results;
    private final WorkMeter meter;
    private final long[] classes;
    private final SlowestCalls slowestCalls;
    private final Map<Listing, List<List<Item>>> variantsByListing = new HashMap<>();

    /** The choices of the current trace, and the number of options of each. */
    private final IntArrayList choices = new IntArrayList();

    private final IntArrayList optionCounts = new IntArrayList();
    private int choiceCount;
    private int changedChoice = -1;
    private List<Runs> differences = List.of();

    /** The outcome: a cause, or else runs that have to be divided. */
    record Outcome(@Nullable Cause cause, List<Runs> differences, SlowestCalls.@Nullable Delay delay) {}

    /** A child that the tracer reads. Stages are numbered only to tell them apart. */
    private record Item(Span span, int stage) {}

    private record Listing(Span span, boolean isReadWhole) {}

    private static final class TooManyVariantsException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        TooManyVariantsException() {
            super("a span has more than " + MAX_VARIANT_COUNT + " variants", null, false, false);
        }
    }

    CauseFinder(ResultTable results, WorkMeter meter, long[] classes) {
        this.results = results;
        this.meter = meter;
        this.classes = classes;
        slowestCalls = new SlowestCalls(results, classes);
    }

    /** @param roots the failing runs of the root, as spans without a child */
    Outcome findCause(List<Span> roots) {
        Cause common = null;
        for (int traceCount = 0; traceCount < MAX_TRACE_COUNT; traceCount++) {
            meter.addWork(20);
            choiceCount = 0;
            Cause cause;
            try {
                Span root = roots.get(chooseOption(roots.size(), () -> List.copyOf(roots)));
                cause = FailurePath.traceFailure(createRuleNode("run", root, root.result, 0, ROOT_END_MS, true))
                        .cause();
            } catch (TooManyVariantsException exception) {
                break;
            }
            cause = cause.withoutFormerIds();
            if (cause.mechanism().contains(SlowestCalls.VARIOUS) && !variousHandlers.isEmpty()) {
                return new Outcome(null, variousHandlers.subList(0, 1), slowestCalls.findDelay(variousHandlers.get(0)));
            } else if (common != null && !common.equals(cause)) {
                break;
            }
            common = cause;
            if (!advanceChoices()) {
                return new Outcome(cause, List.of(), null);
            }
        }
        return new Outcome(null, differences, null);
    }

    private final List<Runs> variousHandlers = new ArrayList<>();

    private int chooseOption(int optionCount, Supplier<List<Runs>> listDifferences) {
        if (optionCount == 1) {
            return 0;
        } else if (choiceCount == choices.size()) {
            choices.add(0);
            optionCounts.add(optionCount);
        } else if (choiceCount == changedChoice) {
            differences = listDifferences.get();
        }
        return choices.getInt(choiceCount++);
    }

    private boolean advanceChoices() {
        variousHandlers.clear();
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

    /** Returns a span whose children are in the operand of {@code span}. */
    private Node createRuleNode(String name, Span span, int result, int stage, long endMs, boolean isReadWhole) {
        SpanKind kind = span.child instanceof Child.Internal internal ? internal.spec.kind() : SpanKind.Internal.PLAIN;
        return new Node(
                name,
                kind,
                results.getName(result),
                stage,
                endMs,
                () -> listChildren(span, result, endMs, isReadWhole));
    }

    private List<TraceNode> listChildren(Span span, int result, long endMs, boolean isReadWhole) {
        List<List<Item>> variants = variantsByListing.get(new Listing(span, isReadWhole));
        if (variants == null) {
            differences = differences.isEmpty() ? List.of(span) : differences;
            variants = span.operand == null
                    ? List.of(List.of())
                    : List.copyOf(listVariants(
                            span.operand,
                            isReadWhole ? child -> true : selectChildren(span, result),
                            new Reference2ObjectOpenHashMap<>()));
            variantsByListing.put(new Listing(span, isReadWhole), variants);
        }
        List<List<Item>> options = variants;
        int chosen = chooseOption(options.size(), () -> {
            int option = choices.getInt(changedChoice);
            return subtractItems(options.get(option), options.get(option - 1), span);
        });
        List<TraceNode> children = new ArrayList<>();
        for (Item item : options.get(chosen)) {
            // The tracer reads all results in a step that follows a failure, to see whether it only compensates.
            boolean mayCompensate = isAttempt(span.child)
                    || options.get(chosen).stream()
                            .anyMatch(other -> other.stage < item.stage && slowestCalls.isFailure(other.span.result));
            children.add(createNode(item.span, item.stage, endMs, mayCompensate || isAttempt(item.span.child)));
        }
        children.sort(Comparator.comparingInt(TraceNode::getStage).thenComparing(TraceNode::getName));
        return children;
    }

    private static List<Runs> subtractItems(List<Item> left, List<Item> right, Span parent) {
        List<Runs> different = new ArrayList<>();
        left.stream().filter(item -> !right.contains(item)).forEach(item -> different.add(item.span));
        right.stream().filter(item -> !left.contains(item)).forEach(item -> different.add(item.span));
        different.add(parent);
        return different;
    }

    /** The tracer reads the failed children, those with their parent's result, and all children of a call or of the root. */
    private Predicate<Span> selectChildren(Span span, int result) {
        Child.Internal internal = span.child instanceof Child.Rpc rpc
                ? rpc.handler
                : span.child instanceof Child.Internal own ? own : null;
        if (internal == null
                || internal.rule.children.stream()
                        .anyMatch(child ->
                                child instanceof Child.Rpc || child instanceof Child.CounterTest || isAttempt(child))) {
            return child -> true;
        }
        return slowestCalls.isFailure(result)
                ? child -> slowestCalls.isFailure(child.result)
                : child -> child.result == result;
    }

    private static boolean isAttempt(@Nullable Child child) {
        return child != null && child.spec.name().startsWith("(attempt-");
    }

    private Set<List<Item>> listVariants(Runs runs, Predicate<Span> isRead, Map<Runs, Set<List<Item>>> memo) {
        Set<List<Item>> variants = memo.get(runs);
        if (variants != null) {
            return variants;
        }
        meter.addWork(1);
        if (ClassSets.intersect(runs.classes, classes) == ClassSets.NONE) {
            variants = Set.of();
        } else if (runs instanceof Span span) {
            variants = span.child == null && span.operand != null
                    ? listVariants(span.operand, isRead, memo)
                    : Set.of(span.child != null && isRead.test(span) ? List.of(new Item(span, 0)) : List.of());
        } else {
            Pair pair = (Pair) runs;
            variants = combineVariants(
                    pair.operator, listVariants(pair.left, isRead, memo), listVariants(pair.right, isRead, memo));
        }
        memo.put(runs, variants);
        return variants;
    }

    private static Set<List<Item>> combineVariants(
            Runs.Operator operator, Set<List<Item>> left, Set<List<Item>> right) {
        Set<List<Item>> variants = new LinkedHashSet<>();
        if (operator == Runs.Operator.UNION) {
            variants.addAll(left);
            variants.addAll(right);
        } else {
            for (List<Item> first : left) {
                int nextStage = operator == Runs.Operator.SEQUENCE && !first.isEmpty()
                        ? first.get(first.size() - 1).stage + 1
                        : 0;
                for (List<Item> second : right) {
                    List<Item> items = new ArrayList<>(first);
                    second.forEach(item -> items.add(new Item(item.span, nextStage + item.stage)));
                    variants.add(items);
                }
            }
        }
        if (variants.size() > MAX_VARIANT_COUNT) {
            throw new TooManyVariantsException();
        }
        return variants;
    }

    private Node createNode(Span span, int stage, long endMs, boolean isReadWhole) {
        Child child = Objects.requireNonNull(span.child);
        if (child instanceof Child.Internal) {
            return createRuleNode(child.spec.name(), span, span.result, stage, endMs, isReadWhole);
        }
        long operandEndMs = endMs + (span.isLate ? END_DISTANCE_MS : -END_DISTANCE_MS);
        return new Node(child.spec.name(), child.spec.kind(), results.getName(span.result), stage, endMs, () -> {
            if (!(child instanceof Child.Rpc rpc) || span.operand == null) {
                return listChildren(span, span.result, operandEndMs, true);
            } else if (rpc.kind.timeoutMs() == 0) {
                // The tracer takes an attempt that ends at time 0 for one without times.
                differences = List.of(span);
                throw new TooManyVariantsException();
            } else if (!slowestCalls.hasLateSuccess(span)) {
                return List.of(createRuleNode("handler", span, span.operandResult, 0, operandEndMs, false));
            }
            Runs handler = span.operand;
            String result = results.getName(span.operandResult);
            return List.of(new Node(
                    "handler", SpanKind.Internal.PLAIN, result, 0, operandEndMs, () -> listSlowestCall(rpc, handler)));
        });
    }

    /** Of a handler that succeeds too late, the tracer reads only the name of one failed call. */
    private List<TraceNode> listSlowestCall(Child.Rpc rpc, Runs handler) {
        SlowestCalls.Delay delay = slowestCalls.findDelay(handler);
        String name = delay.callName();
        if (name == null || chooseOption(delay.mayBeAbsent() ? 2 : 1, () -> List.of(handler)) == 1) {
            return List.of();
        } else if (name.equals(SlowestCalls.VARIOUS)) {
            variousHandlers.add(handler);
        }
        return List.of(new Node(name + "@1", rpc.kind, Results.TIMEOUT, 0, ROOT_END_MS, List::of));
    }

    /** A span of the lazy trace. */
    private static final class Node implements TraceNode {
        private final String name;
        private final SpanKind kind;
        private final String result;
        private final int stage;
        private final long endMs;
        private final Supplier<List<TraceNode>> childSupplier;
        private @Nullable List<TraceNode> children;

        Node(
                String name,
                SpanKind kind,
                String result,
                int stage,
                long endMs,
                Supplier<List<TraceNode>> childSupplier) {
            this.name = name;
            this.kind = kind;
            this.result = result;
            this.stage = stage;
            this.endMs = endMs;
            this.childSupplier = childSupplier;
        }

        @Override
        public String getName() {
            return name;
        }

        @Override
        public SpanKind getKind() {
            return kind;
        }

        @Override
        public String getResult() {
            return result;
        }

        @Override
        public long getStartMs() {
            return 0;
        }

        @Override
        public long getEndMs() {
            return endMs;
        }

        @Override
        public int getStage() {
            return stage;
        }

        @Override
        public @Nullable String getGroup() {
            return null;
        }

        @Override
        public List<TraceNode> getChildren() {
            if (children == null) {
                children = childSupplier.get();
            }
            return children;
        }
    }
}
