package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.ChildSpec;
import org.ldfi.lineage.graph.LineageGraph;
import org.ldfi.model.SpanKind;
import org.ldfi.solver.guarded.family.CrashPoints.Instance;
import org.ldfi.solver.guarded.family.CrashPoints.Point;
import org.ldfi.solver.guarded.family.Program.Node;

/**
 * Adds mid-run crashes to a compiled program. A crash is visible strictly later, as an addition is, so each instance gets a counter with
 * the threshold 1. Its {@linkplain CrashPoints points} add to that counter, and its attempts test it.
 */
final class CrashCompiler {
    private final ProgramCompiler compiler;
    private final LineageGraph graph;
    private final Int2ObjectMap<String> instanceNamesByVariable = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<Instance> instancesByVariable = new Int2ObjectLinkedOpenHashMap<>();

    /** Their names follow those of the attempts. */
    private final List<Point> points = new ArrayList<>();

    CrashCompiler(ProgramCompiler compiler, LineageGraph graph) {
        this.compiler = compiler;
        this.graph = graph;
    }

    /** Returns the variable of the instance of {@code rpc}, or -1 if instances do not crash in mid-run. */
    int registerInstance(Child.Rpc rpc) {
        if (rpc.midRunCrashes == null) {
            return -1;
        }
        instanceNamesByVariable.put(rpc.midRunCrashes.variable, rpc.kind.instance());
        return rpc.midRunCrashes.variable;
    }

    /** Requires that all spans have been compiled. */
    void compileCrashes() {
        int shapeCount = compiler.shapes.size();
        for (Node attempt : List.copyOf(compiler.nodes)) {
            if (attempt.instanceVariable() >= 0) {
                Instance instance =
                        instancesByVariable.computeIfAbsent(attempt.instanceVariable(), this::createInstance);
                Shape test = instance.test().shape();
                attempt.shape().thresholds = ProgramCompiler.uniteBitSets(attempt.shape().thresholds, test.thresholds);
                addPoint(instance, attempt.shape(), CrashPoints.HANDLER_END);
                CrashPoints.visitSteps(attempt.children()[0], step -> addPoint(instance, step, step.subject));
            }
        }
        if (!instancesByVariable.isEmpty()) {
            compiler.shapes.subList(0, shapeCount).forEach(ProgramCompiler::inheritFromChildren);
        }
    }

    private Instance createInstance(int variable) {
        String name = instanceNamesByVariable.get(variable);
        int counterIndex = countCounters();
        Node addition = compiler.compileCounterLeaf(createSpec(name, new SpanKind.CounterAdd(name)), counterIndex);
        Node test =
                compiler.compileCounterLeaf(createSpec(name, new SpanKind.CounterTest(name, 1, false)), counterIndex);
        return new Instance(name, variable, addition, test, new Int2ObjectOpenHashMap<>());
    }

    private void addPoint(Instance instance, Shape owner, int stepId) {
        Shape addition = instance.addition().shape();
        if (!BitSet.valueOf(owner.counters).get(addition.counterIndex)) {
            owner.counters = ProgramCompiler.uniteBitSets(owner.counters, addition.counters);
        }
        if (!instance.pointsByStep().containsKey(stepId)) {
            Shape point = new Shape(Shape.Kind.RPC, addition.spec, new Shape[] {addition});
            point.subject = compiler.names.size() + points.size();
            instance.pointsByStep().put(stepId, compiler.internShape(point, 0));
            points.add(new Point(
                    instance,
                    stepId == CrashPoints.HANDLER_END ? "" : graph.getRpcNames().getValue(stepId)));
        }
    }

    private static ChildSpec createSpec(String name, SpanKind kind) {
        return new ChildSpec(name, 0, null, kind, List.of());
    }

    /** Returns the number of counters, with those of the instances. */
    int countCounters() {
        return graph.getCounters().size() + instancesByVariable.size();
    }

    Collection<Instance> getInstances() {
        return instancesByVariable.values();
    }

    Instance getInstance(int variable) {
        return Objects.requireNonNull(instancesByVariable.get(variable));
    }

    boolean isPoint(int name) {
        return name >= compiler.names.size();
    }

    Point getPoint(int name) {
        return points.get(name - compiler.names.size());
    }

    /** Returns -1 unless a step has {@code suffix}, which starts with the separator. */
    int findStepId(String suffix) {
        return graph.getRpcNames().findId(suffix);
    }
}
