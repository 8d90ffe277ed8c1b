package org.ldfi.solver.guarded.family;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.FailurePath;
import org.ldfi.lineage.graph.AttemptFaults;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.lineage.graph.LineageGraph;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.Request;
import org.ldfi.model.SpanExports;
import org.ldfi.model.SpanKind;

/** One version of a lineage graph with its request classes, compiled for the {@link Evaluator}. All threads share it. */
public final class Program {
    /**
     * A span at one position of the call tree.
     *
     * @param children one for each of {@link Shape#children}
     * @param rule the span's own rule, or else the first one below it
     * @param faults for an attempt, the shared faults that select it
     * @param instanceVariable for an attempt whose instance can crash in mid-run, the variable of that instance, and otherwise -1
     */
    record Node(
            int id, Shape shape, Node[] children, @Nullable Rule rule, AttemptFaults faults, int instanceVariable) {}

    /** A name in a {@link FaultTrie}. With the enclosing call in it, the ids of one handler's attempts are in program order. */
    record AttemptName(String enclosingCall, String name) {}

    /** What a counter test compares. */
    record Threshold(int counterIndex, int atLeast, boolean isFinal) {}

    final Node root;
    final int nodeCount;
    final Shape[] shapes;
    final List<Threshold> thresholds;

    /** The thresholds of the instances that can crash in mid-run follow this many of the target. */
    final int targetThresholdCount;

    final ResultTable results;
    final SpanExports exports;
    final int classCount;

    /** By attribute test, the classes for which it is true and those for which it is false. */
    final BitSet[] trueClasses;

    final BitSet[] falseClasses;
    final SharedFaults sharedFaults;
    final PathFaults pathFaults;
    final CrashPoints crashPoints;

    /** By counter, a bit set of the ids of the shapes that add to it or test it before the final tests. */
    final long[][] shapesByCounter;

    /** The counters that have a test for zero. */
    final BitSet guardedCounters = new BitSet();

    /** By threshold; see {@link OpeningCounts}. */
    final int[] openingCounts;

    private final boolean[] isFailureByResult;
    private final long[] keysByResult;

    /** @param requests one request of each class */
    public Program(
            LineageGraph graph, SpanExports exports, FaultFilter filter, int maxCrashes, List<Request> requests) {
        this.exports = exports;
        ProgramCompiler compiler = new ProgramCompiler(graph);
        root = compiler.root;
        nodeCount = compiler.nodes.size();
        shapes = compiler.shapes.toArray(Shape[]::new);
        thresholds = compiler.thresholds.getValues();
        targetThresholdCount =
                thresholds.size() - compiler.crashes.getInstances().size();
        thresholds.stream()
                .filter(threshold -> threshold.atLeast() == 1 && !threshold.isFinal())
                .forEach(threshold -> guardedCounters.set(threshold.counterIndex()));
        results = graph.getResults();
        classCount = requests.size();
        trueClasses = new BitSet[compiler.attributes.size()];
        falseClasses = new BitSet[trueClasses.length];
        for (int attribute = 0; attribute < trueClasses.length; attribute++) {
            SpanKind.AttributeTest test = compiler.attributes.getValue(attribute);
            trueClasses[attribute] = new BitSet();
            IntStream.range(0, classCount)
                    .filter(classIndex -> test.matches(requests.get(classIndex)))
                    .forEach(trueClasses[attribute]::set);
            falseClasses[attribute] = ClassSets.subtract(getAllClasses(), trueClasses[attribute]);
        }
        shapesByCounter = new long[compiler.crashes.countCounters()][(shapes.length + Long.SIZE - 1) / Long.SIZE];
        for (Shape shape : shapes) {
            BitSet.valueOf(shape.counters).stream()
                    .forEach(counter -> Bits.set(shapesByCounter[counter], shape.id, true));
        }
        isFailureByResult = new boolean[results.size()];
        for (int result = 0; result < isFailureByResult.length; result++) {
            isFailureByResult[result] = FailurePath.isFailure(results.getName(result));
        }
        keysByResult = new long[results.size()];
        Arrays.setAll(keysByResult, result -> Keys.hashText(results.getName(result)));
        openingCounts = OpeningCounts.computeCounts(shapes, thresholds, keysByResult[ResultTable.FALSE]);
        sharedFaults = new SharedFaults(graph, filter, maxCrashes, compiler);
        pathFaults = new PathFaults(root.shape(), compiler.names, filter, trueClasses, getAllClasses());
        crashPoints = new CrashPoints(compiler, filter, sharedFaults, pathFaults);
    }

    /** Returns whether the family search covers the graph. It needs rules that do not read durations, no state that only a crash can show, and one trie node for each path. */
    public static boolean isSupported(LineageGraph graph, int maxFaults) {
        return !graph.hasOpaqueRule()
                && !graph.mayDependOnPrefixes()
                && maxFaults <= Regions.MAX_FAULT_COUNT
                && graph.getResults().size() < RunGraph.MAX_RESULT_COUNT
                && graph.getRpcNames().getValues().stream().noneMatch(name -> name.contains("/"));
    }

    BitSet getAllClasses() {
        BitSet classes = new BitSet();
        classes.set(0, classCount);
        return classes;
    }

    /** Returns whether the tracer of causes takes {@code result} as a failure. */
    boolean isFailure(int result) {
        return result == Derivation.UNKNOWN || isFailureByResult[result];
    }

    /** Returns what a child with {@code slotKey} and {@code result} adds to the guard of its stage. */
    long getGuardTerm(long slotKey, int result) {
        return Keys.getGuardTerm(slotKey, keysByResult[result]);
    }

    /** Returns whether {@code shape} is a test that is false only while nothing has been added to a counter. */
    boolean isZeroTest(Shape shape, int counterIndex) {
        return shape.kind == Shape.Kind.COUNTER_TEST
                && shape.subject != Shape.NO_ID
                && thresholds.get(shape.subject).equals(new Threshold(counterIndex, 1, false));
    }

    boolean hasOpenAttribute(BitSet classes) {
        return IntStream.range(0, trueClasses.length).anyMatch(attribute -> isOpenAttribute(attribute, classes));
    }

    /** Returns whether {@code classes} differ on an attribute test. */
    boolean isOpenAttribute(int attribute, BitSet classes) {
        return classes.intersects(trueClasses[attribute]) && classes.intersects(falseClasses[attribute]);
    }
}
