package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Action;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.LineageGraph;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.State;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Request;
import org.ldfi.model.SpanKind;

/** What the family search reads of one version of a graph and its request classes. All threads share it. */
public final class GraphIndex {
    final LineageGraph graph;
    final int classCount;
    final int maxCrashes;

    /** The variables of the shared faults in scope. */
    final long[] sharedFaults;

    /** The path faults in scope. */
    final PathTree pathFaults;

    final int[] attributeVariables;

    /** By counter index, the least threshold of a test that is not final. */
    final int[] timedThresholds;

    /** For each counter with a final test, a guess at the counts that pass: from the least threshold up to below the greatest. */
    final long[] usualFinalCounts;

    /** By variable, the classes for which an attribute test is true, and those for which it is false. */
    final long[][] trueClasses;

    final long[][] falseClasses;

    private final @Nullable RuleInputs[] inputsByRule;

    /**
     * What the runs of a rule depend on.
     *
     * @param attemptNames the names of the attempts in the rule and its nested rules
     * @param childNames those, and the {@linkplain #getTestName names} of the counter tests there
     * @param words the indexes of the words of the variable set that hold one of the rule's variables
     * @param wordMasks those words
     */
    record RuleInputs(int[] attemptNames, int[] childNames, int[] words, long[] wordMasks) {}

    private record Scope(Set<Rule> handlers, FaultFilter.Cursor request, FaultFilter.Cursor response) {}

    /** @param requests one request of each class */
    public GraphIndex(LineageGraph graph, FaultFilter filter, int maxCrashes, List<Request> requests) {
        this.maxCrashes = maxCrashes;
        this.graph = graph;
        classCount = requests.size();
        inputsByRule = new RuleInputs[graph.getRules().size()];
        List<Object> variables = graph.getVariables();
        sharedFaults = graph.createVariableSet();
        trueClasses = new long[variables.size()][];
        falseClasses = new long[variables.size()][];
        Predicate<Fault> isInScope = filter.toPredicate();
        for (int variable = 0; variable < variables.size(); variable++) {
            if (variables.get(variable) instanceof Fault fault) {
                Bits.set(sharedFaults, variable, isInScope.test(fault));
            } else if (variables.get(variable) instanceof SpanKind.AttributeTest test) {
                trueClasses[variable] = selectClasses(requests, test::matches);
                falseClasses[variable] = selectClasses(requests, request -> !test.matches(request));
            }
        }
        attributeVariables = IntStream.range(0, variables.size())
                .filter(variable -> trueClasses[variable] != null)
                .toArray();
        timedThresholds = graph.getCounters().stream()
                .mapToInt(Counter::getMinTimedThreshold)
                .toArray();
        usualFinalCounts = graph.getCounterTests().stream()
                .filter(test -> test.isFinal)
                .collect(Collectors.groupingBy(
                        test -> test.counter.index, TreeMap::new, Collectors.summarizingInt(test -> test.atLeast)))
                .entrySet()
                .stream()
                .mapToLong(entry -> guessPassingCounts(
                        entry.getKey(),
                        entry.getValue().getMin(),
                        entry.getValue().getMax()))
                .toArray();
        Scope root = new Scope(
                Set.of(graph.getRoot()),
                filter.createCursor(FaultKind.DROP_REQUEST),
                filter.createCursor(FaultKind.DROP_RESPONSE));
        pathFaults = buildPathFaults(root, 0, new HashMap<>());
    }

    /**
     * Returns whether the family search covers the graph. It needs results that do not depend on durations, one trie node for
     * each path, and final tests that follow all additions.
     */
    public static boolean isSupported(LineageGraph graph, FaultFilter filter, int maxFaults) {
        State first = graph.getRoot().initialState;
        return !graph.hasOpaqueRule()
                && !filter.hasMidRunCrash()
                && maxFaults <= Family.MAX_SIZE
                && graph.getRpcNames().getValues().stream().noneMatch(name -> name.contains("/"))
                && graph.getCounterTests().stream()
                        .allMatch(test ->
                                !test.isFinal || graph.getRoot().children.contains(test))
                && (first == null || areFinalTestsLast(first, false));
    }

    /** A lone threshold is taken as a minimum if it is 1, and otherwise as the first count above a maximum. */
    private static long guessPassingCounts(int counterIndex, int minThreshold, int maxThreshold) {
        return Counts.packRange(
                counterIndex,
                minThreshold < maxThreshold || maxThreshold == 1 ? minThreshold : 0,
                maxThreshold > 1 ? maxThreshold - 1 : Counts.SATURATED);
    }

    private static boolean areFinalTestsLast(State state, boolean followsFinalTest) {
        boolean isLate = followsFinalTest || Arrays.stream(state.children).anyMatch(GraphIndex::isFinalTest);
        return (!isLate
                        || Arrays.stream(state.children)
                                .allMatch(child -> isFinalTest(child) || child instanceof Child.AttributeTest))
                && !(state.action instanceof Action.Race)
                && state.getSuccessors().values().stream().allMatch(next -> areFinalTestsLast(next, isLate));
    }

    static boolean isFinalTest(Child child) {
        return child instanceof Child.CounterTest test && test.isFinal;
    }

    /** Returns the name under which a {@link PathTree} holds the results of {@code test}, below its handler's path. */
    static int getTestName(Child.CounterTest test) {
        return ~test.id;
    }

    /** The padding of the last word repeats the first class, so that a test's two results unite to all bits. */
    private static long[] selectClasses(List<Request> requests, Predicate<Request> isSelected) {
        long[] classes = new long[(requests.size() + Long.SIZE - 1) / Long.SIZE];
        for (int index = 0; index < classes.length * Long.SIZE; index++) {
            Bits.set(classes, index, isSelected.test(requests.get(index < requests.size() ? index : 0)));
        }
        return classes;
    }

    boolean isSharedFault(int variable) {
        return Bits.get(sharedFaults, variable);
    }

    /** Requires the variable of a shared fault. */
    boolean isCrash(int variable) {
        return ((Fault) graph.getVariables().get(variable)).kind().isCrash();
    }

    /** Returns whether {@code variable} is an attribute test on which {@code classes} differ. */
    boolean isOpenAttribute(int variable, long[] classes) {
        return trueClasses[variable] != null
                && !ClassSets.containsAll(trueClasses[variable], classes)
                && !ClassSets.containsAll(falseClasses[variable], classes);
    }

    long[] toClassSet(BitSet classes) {
        return classes.isEmpty()
                ? ClassSets.NONE
                : Arrays.copyOf(classes.toLongArray(), (classCount + Long.SIZE - 1) / Long.SIZE);
    }

    /** Threads that race compute equal values. */
    RuleInputs getInputs(Rule rule) {
        RuleInputs inputs = inputsByRule[rule.index];
        if (inputs == null) {
            IntSortedSet names = new IntAVLTreeSet();
            visitLeaves(rule.children, child -> {
                if (child instanceof Child.Rpc rpc) {
                    names.add(rpc.nameId);
                } else if (child instanceof Child.CounterTest test) {
                    names.add(getTestName(test));
                }
            });
            long[] variables = rule.getVariables();
            int[] words = IntStream.range(0, variables.length)
                    .filter(word -> variables[word] != 0)
                    .toArray();
            inputs = new RuleInputs(
                    names.tailSet(0).toIntArray(),
                    names.toIntArray(),
                    words,
                    Arrays.stream(words).mapToLong(word -> variables[word]).toArray());
            inputsByRule[rule.index] = inputs;
        }
        return inputs;
    }

    /** Visits the attempts, additions and tests that one handler's {@code children} start. */
    private static void visitLeaves(Collection<Child> children, Consumer<Child> visitor) {
        for (Child child : children) {
            if (child instanceof Child.Internal internal) {
                visitLeaves(internal.rule.children, visitor);
            } else if (child instanceof Child.Deadline deadline) {
                visitLeaves(List.of(deadline.operand), visitor);
            } else {
                visitor.accept(child);
            }
        }
    }

    private PathTree buildPathFaults(Scope scope, int ownBits, Map<List<Object>, PathTree> memo) {
        if (scope.request.isConstant() && scope.response.isConstant()) {
            return PathTree.create(ownBits, getBits(scope.request, scope.response), new Int2ObjectAVLTreeMap<>());
        }
        List<Object> key = List.of(scope, ownBits);
        PathTree tree = memo.get(key);
        if (tree == null) {
            Int2ObjectSortedMap<Set<Rule>> handlersByName = new Int2ObjectAVLTreeMap<>();
            scope.handlers.forEach(handler -> visitLeaves(handler.children, child -> {
                if (child instanceof Child.Rpc rpc) {
                    handlersByName
                            .computeIfAbsent(rpc.nameId, absent -> new LinkedHashSet<>())
                            .add(rpc.handler.rule);
                }
            }));
            Int2ObjectSortedMap<PathTree> children = new Int2ObjectAVLTreeMap<>();
            handlersByName.forEach((nameId, handlers) -> {
                String name = graph.getRpcNames().getValue(nameId);
                FaultFilter.Cursor request = scope.request.advance(name);
                FaultFilter.Cursor response = scope.response.advance(name);
                Scope below = new Scope(handlers, request.advance("/"), response.advance("/"));
                children.put((int) nameId, buildPathFaults(below, getBits(request, response), memo));
            });
            tree = PathTree.create(ownBits, 0, children);
            memo.put(key, tree);
        }
        return tree;
    }

    private static int getBits(FaultFilter.Cursor request, FaultFilter.Cursor response) {
        return (request.isAccepted() ? FaultRef.REQUEST : 0) | (response.isAccepted() ? FaultRef.RESPONSE : 0);
    }

    Fault toFault(FaultRef fault) {
        if (fault.path() == null) {
            return (Fault) graph.getVariables().get(fault.id());
        }
        Deque<String> names = new ArrayDeque<>();
        for (AttemptPath path = fault.path(); path.parent() != null; path = path.parent()) {
            names.push(graph.getRpcNames().getValue(path.nameId()));
        }
        return new Fault(
                fault.id() == FaultRef.REQUEST ? FaultKind.DROP_REQUEST : FaultKind.DROP_RESPONSE,
                String.join("/", names));
    }

    /** Requires a fault that a run of the graph reaches. */
    FaultRef toReference(Fault fault) {
        if (fault.kind() != FaultKind.DROP_REQUEST && fault.kind() != FaultKind.DROP_RESPONSE) {
            return FaultRef.ofShared(graph.findVariable(fault));
        }
        AttemptPath path = AttemptPath.ROOT;
        for (String name : fault.subject().split("/", -1)) {
            path = path.getChild(graph.getRpcNames().findId(name));
        }
        return FaultRef.ofPath(path, fault.kind() == FaultKind.DROP_REQUEST ? FaultRef.REQUEST : FaultRef.RESPONSE);
    }

    List<List<Fault>> toFaults(List<List<FaultRef>> factors) {
        List<List<Fault>> faults = new ArrayList<>();
        factors.forEach(factor -> faults.add(factor.stream().map(this::toFault).toList()));
        return faults;
    }
}
