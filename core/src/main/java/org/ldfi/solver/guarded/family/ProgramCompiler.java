package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.SpanNames;
import org.ldfi.lineage.graph.Action;
import org.ldfi.lineage.graph.AttemptFaults;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.ChildSpec;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.lineage.graph.LineageGraph;
import org.ldfi.lineage.graph.RaceTally;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.State;
import org.ldfi.model.Interner;
import org.ldfi.model.SpanKind;
import org.ldfi.solver.guarded.family.Program.AttemptName;
import org.ldfi.solver.guarded.family.Program.Node;
import org.ldfi.solver.guarded.family.Program.Threshold;

/** Compiles a lineage graph to nodes and shapes. All ids depend only on the graph, so they are equal in every process. */
final class ProgramCompiler {
    private static final ChildSpec ROOT_SPEC = new ChildSpec("run", 0, null, SpanKind.Internal.PLAIN, List.of());

    /** Children precede their parents in both lists. */
    final List<Node> nodes = new ArrayList<>();

    final List<Shape> shapes = new ArrayList<>();
    final Interner<AttemptName> names = new Interner<>();
    final Interner<Threshold> thresholds = new Interner<>();
    final Interner<SpanKind.AttributeTest> attributes = new Interner<>();
    final CrashCompiler crashes;
    final Node root;

    private final LineageGraph graph;
    private final Long2ObjectMap<Shape> shapesByHash = new Long2ObjectOpenHashMap<>();
    private final Map<RuleUse, Node> nodesByRule = new HashMap<>();
    private final Map<Shape, Node> leavesByShape = new HashMap<>();

    /** @param enclosingCall the call of the attempt whose handler holds the rule */
    private record RuleUse(Rule rule, String enclosingCall) {}

    ProgramCompiler(LineageGraph graph) {
        this.graph = graph;
        crashes = new CrashCompiler(this, graph);
        root = compileRule(graph.getRoot(), ROOT_SPEC, Shape.NO_ID, "");
        crashes.compileCrashes();
    }

    private Node compileChild(Child child, String enclosingCall) {
        if (child instanceof Child.Internal internal) {
            return compileRule(internal.rule, child.spec, internal.stepNameId, enclosingCall);
        } else if (child instanceof Child.Rpc rpc) {
            int name = names.internValue(new AttemptName(enclosingCall, child.spec.name()));
            Node handler = compileChild(rpc.handler, SpanNames.getCallName(child.spec.name()));
            List<Node> children = new ArrayList<>(List.of(handler));
            Arrays.stream(rpc.serviceFaultAdditions)
                    .forEach(addition -> children.add(compileChild(addition, enclosingCall)));
            Shape shape = new Shape(
                    Shape.Kind.RPC,
                    child.spec,
                    children.stream().map(Node::shape).toArray(Shape[]::new));
            shape.additionCount = rpc.additions.length;
            shape.serviceDelayMs = RunGraph.clampTime(rpc.kind.destination().serviceDelayMs());
            shape.subject = name;
            shape.timeoutMs = RunGraph.clampTime(rpc.kind.timeoutMs());
            shape.latencyMs = RunGraph.clampTime(rpc.kind.latencyMs());
            long hash = Keys.combine(
                    Keys.combine(rpc.kind.timeoutMs(), rpc.kind.latencyMs()),
                    Keys.combine(
                            Keys.hashText(SpanNames.getServiceName(rpc.kind.instance())),
                            Keys.hashText(rpc.kind.endpoint())));
            hash = Keys.combine(Keys.combine(hash, shape.serviceDelayMs), rpc.faults.givenEffects());
            int instanceVariable = crashes.registerInstance(rpc);
            AttemptFaults faults = instanceVariable < 0
                    ? rpc.faults
                    : rpc.faults.withVariable(instanceVariable, ActiveFaults.CRASHES_IN_MID_RUN);
            return addNode(internShape(shape, hash), children, handler.rule(), faults, instanceVariable);
        } else if (child instanceof Child.BulkheadTest test) {
            List<Node> children =
                    List.of(compileChild(test.arrival, enclosingCall), compileChild(test.arrivalTest, enclosingCall));
            Shape shape = new Shape(
                    Shape.Kind.BULKHEAD_TEST,
                    child.spec,
                    children.stream().map(Node::shape).toArray(Shape[]::new));
            return addNode(internShape(shape, 0), children, null);
        } else if (child instanceof Child.Deadline deadline) {
            Node operand = compileChild(deadline.operand, enclosingCall);
            Shape shape = new Shape(Shape.Kind.DEADLINE, child.spec, new Shape[] {operand.shape()});
            shape.timeoutMs = RunGraph.clampTime(deadline.timeoutMs);
            return addNode(internShape(shape, deadline.timeoutMs), List.of(operand), operand.rule());
        }
        return internLeaf(compileLeaf(child));
    }

    /** Compiles an addition or a test of a counter that the graph does not have. */
    Node compileCounterLeaf(ChildSpec spec, int counterIndex) {
        return internLeaf(
                spec.kind() instanceof SpanKind.CounterTest test
                        ? compileTest(spec, counterIndex, test.atLeast(), test.isFinal())
                        : compileAddition(spec, counterIndex));
    }

    private Node internLeaf(Shape leaf) {
        return leavesByShape.computeIfAbsent(leaf, shape -> addNode(shape, List.of(), null));
    }

    private Shape compileLeaf(Child child) {
        if (child instanceof Child.CounterAdd add) {
            return compileAddition(child.spec, add.counter.index);
        } else if (child instanceof Child.CounterTest test) {
            return compileTest(child.spec, test.counter.index, test.atLeast, test.isFinal);
        } else if (child instanceof Child.LatencyTest test) {
            return internShape(new Shape(Shape.Kind.LATENCY_TEST, child.spec, new Shape[0]), test.atLeastMs);
        }
        Shape shape = new Shape(Shape.Kind.ATTRIBUTE_TEST, child.spec, new Shape[0]);
        shape.subject = attributes.internValue((SpanKind.AttributeTest) child.spec.kind());
        shape.attributes = createBitSet(shape.subject);
        return internShape(shape, 0);
    }

    private Shape compileAddition(ChildSpec spec, int counterIndex) {
        Shape shape = new Shape(Shape.Kind.COUNTER_ADD, spec, new Shape[0]);
        shape.counterIndex = counterIndex;
        shape.counters = createBitSet(counterIndex);
        return internShape(shape, 0);
    }

    private Shape compileTest(ChildSpec spec, int counterIndex, int atLeast, boolean isFinal) {
        Shape shape = new Shape(Shape.Kind.COUNTER_TEST, spec, new Shape[0]);
        shape.counterIndex = counterIndex;
        if (atLeast > 0) {
            shape.subject = thresholds.internValue(new Threshold(counterIndex, atLeast, isFinal));
            shape.thresholds = createBitSet(shape.subject);
            shape.counters = isFinal ? shape.counters : createBitSet(counterIndex);
        }
        return internShape(shape, Keys.combine(atLeast, isFinal ? 1 : 0));
    }

    private Node compileRule(Rule rule, ChildSpec spec, int stepId, String enclosingCall) {
        RuleUse use = new RuleUse(rule, enclosingCall);
        Node node = nodesByRule.get(use);
        if (node == null) {
            node = new RuleCompiler(enclosingCall).compileRule(rule, spec, stepId);
            nodesByRule.put(use, node);
        }
        return node;
    }

    /** Compiles the states of one rule in an order that does not depend on the order of their observation. */
    private final class RuleCompiler {
        private final String enclosingCall;
        private final Interner<Child> children = new Interner<>();
        private final List<Node> childNodes = new ArrayList<>();
        private long hash;

        RuleCompiler(String enclosingCall) {
            this.enclosingCall = enclosingCall;
        }

        Node compileRule(Rule rule, ChildSpec spec, int stepId) {
            State first = rule.initialState;
            Shape.Race race = first != null && first.action instanceof Action.Race action
                    ? compileRace(first, action.kind())
                    : null;
            Shape.State initialState = first == null || race != null ? null : compileState(first);
            Shape shape = new Shape(
                    race == null ? Shape.Kind.RULE : Shape.Kind.RACE,
                    spec,
                    childNodes.stream().map(Node::shape).toArray(Shape[]::new));
            shape.initialState = initialState;
            shape.race = race;
            shape.subject = stepId;
            shape.entryRanges = rule.listEntryRanges();
            return addNode(internShape(shape, hash), childNodes, rule);
        }

        private Shape.State compileState(State state) {
            int[] childIndexes =
                    Arrays.stream(state.children).mapToInt(this::addChild).toArray();
            int[] offsetsMs = Arrays.stream(state.children)
                    .mapToInt(child -> RunGraph.clampTime(child.spec.offsetMs()))
                    .toArray();
            long[] slotKeys = Arrays.stream(state.children)
                    .mapToLong(child -> child.slotKey)
                    .toArray();
            long[] guards = state.getSuccessors().keySet().toLongArray();
            Arrays.sort(guards);
            int tailMs = state.action instanceof Action.End end ? RunGraph.clampTime(end.tailMs()) : 0;
            addToHash(childIndexes.length, guards.length, state.result, tailMs);
            for (int index = 0; index < childIndexes.length; index++) {
                addToHash(childIndexes[index], offsetsMs[index], slotKeys[index]);
            }
            addToHash(guards);
            Shape.State[] successors = new Shape.State[guards.length];
            for (int index = 0; index < guards.length; index++) {
                successors[index] = compileState(Objects.requireNonNull(state.getSuccessor(guards[index])));
            }
            boolean isEnd = state.action instanceof Action.End;
            return new Shape.State(childIndexes, offsetsMs, slotKeys, guards, successors, isEnd, state.result, tailMs);
        }

        private Shape.Race compileRace(State state, SpanKind.Race kind) {
            List<Shape.Branch> branches = new ArrayList<>();
            for (SpanKind.Race.Branch branch : RaceTally.sortBranches(kind)) {
                long guard = RaceTally.getGuard(branch.name());
                State started = state.getSuccessor(guard);
                int childIndex = started == null ? -1 : addChild(started.children[0]);
                boolean isFailureSource = RaceTally.isFailureSource(kind, branch);
                addToHash(guard, childIndex, branch.offsetMs(), isFailureSource ? 1 : 0);
                branches.add(
                        new Shape.Branch(guard, childIndex, RunGraph.clampTime(branch.offsetMs()), isFailureSource));
            }
            List<Integer> successes =
                    kind.successes().stream().map(graph.getResults()::getId).toList();
            int failureResult = kind.failureResult() == null
                    ? ResultTable.TIMEOUT
                    : graph.getResults().getId(kind.failureResult());
            successes.forEach(this::addToHash);
            addToHash(kind.minSuccess(), failureResult);
            return new Shape.Race(branches, successes, kind.minSuccess(), failureResult);
        }

        private int addChild(Child child) {
            int index = children.internValue(child);
            if (index == childNodes.size()) {
                childNodes.add(compileChild(child, enclosingCall));
            }
            return index;
        }

        private void addToHash(long... values) {
            for (long value : values) {
                hash = Keys.combine(hash, value);
            }
        }
    }

    /** @param ownHash covers the fields of {@code shape} that its kind adds */
    Shape internShape(Shape shape, long ownHash) {
        long hash = Keys.combine(Keys.combine(ownHash, shape.kind.ordinal()), Keys.hashText(shape.spec.name()));
        hash = Keys.combine(Keys.combine(hash, shape.subject), shape.counterIndex);
        for (Shape child : shape.children) {
            hash = Keys.combine(hash, child.hash);
        }
        Shape known = shapesByHash.putIfAbsent(hash, shape);
        if (known != null) {
            return known;
        }
        shape.hash = hash;
        shape.id = shapes.size();
        shapes.add(shape);
        inheritFromChildren(shape);
        shape.names = shape.kind == Shape.Kind.RPC
                ? new int[] {shape.subject}
                : Arrays.stream(shape.children)
                        .flatMapToInt(child -> Arrays.stream(child.names))
                        .sorted()
                        .distinct()
                        .toArray();
        for (int name : shape.names) {
            shape.nameMask |= 1L << name;
        }
        return shape;
    }

    static void inheritFromChildren(Shape shape) {
        for (Shape child : shape.children) {
            shape.attributes = uniteBitSets(shape.attributes, child.attributes);
            shape.thresholds = uniteBitSets(shape.thresholds, child.thresholds);
            shape.counters = uniteBitSets(shape.counters, child.counters);
        }
    }

    private Node addNode(Shape shape, List<Node> children, @Nullable Rule rule) {
        return addNode(shape, children, rule, AttemptFaults.NONE, -1);
    }

    private Node addNode(
            Shape shape, List<Node> children, @Nullable Rule rule, AttemptFaults faults, int instanceVariable) {
        Node node = new Node(nodes.size(), shape, children.toArray(Node[]::new), rule, faults, instanceVariable);
        nodes.add(node);
        return node;
    }

    private static long[] createBitSet(int index) {
        BitSet bits = new BitSet();
        bits.set(index);
        return bits.toLongArray();
    }

    static long[] uniteBitSets(long[] left, long[] right) {
        if (left.length == 0 || right.length == 0 || left == right) {
            return left.length == 0 ? right : left;
        }
        BitSet union = BitSet.valueOf(left);
        union.or(BitSet.valueOf(right));
        return union.toLongArray();
    }
}
