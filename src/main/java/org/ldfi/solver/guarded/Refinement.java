package org.ldfi.solver.guarded;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.solver.guarded.bounds.Witness;

/** Chooses how to sharpen the bounds after they raised an alarm for a set that passes. Any choice is sound. */
final class Refinement {
    private final Workspace workspace;
    private final BitSet classes;
    private final List<Witness.Assumption> assumptions;
    /** The untracked counter tests of the derived run, with their results. */
    private final Set<Witness.Assumption> facts = new LinkedHashSet<>();

    /** @param assumptions the test results that the alarm rests on */
    Refinement(Workspace workspace, BitSet classes, List<Witness.Assumption> assumptions) {
        this.workspace = workspace;
        this.classes = classes;
        this.assumptions = assumptions;
        workspace.deriveRun(workspace.chooseClass(classes, assumptions)).forEachCounterTest((test, result) -> {
            if (!workspace.scenario.isOn(test.counter.variable)) {
                facts.add(new Witness.Assumption(test, result));
            }
        });
    }

    /** Returns a counter to track, or null if the classes should be split or nothing is left to track. */
    @Nullable
    Counter chooseCounter() {
        Stream<Witness.Assumption> contradicted = assumptions.stream()
                .filter(assumption -> facts.contains(new Witness.Assumption(assumption.test(), !assumption.result())));
        Stream<Witness.Assumption> unsupported =
                assumptions.stream().filter(assumption -> assumption.result() && !facts.contains(assumption));
        Stream<Witness.Assumption> remaining =
                classes.cardinality() > 1 ? Stream.empty() : Stream.concat(assumptions.stream(), facts.stream());
        return Stream.of(contradicted, unsupported, remaining)
                .flatMap(Function.identity())
                .map(Witness.Assumption::test)
                .filter(Child.CounterTest.class::isInstance)
                .map(test -> ((Child.CounterTest) test).counter)
                .findFirst()
                .orElse(null);
    }

    /** Splits at least two classes by an attribute test that the alarm assumed, or else takes one class off. */
    List<BitSet> splitClasses() {
        BitSet first = new BitSet();
        for (Witness.Assumption assumption : assumptions) {
            if (first.isEmpty() && assumption.test() instanceof Child.AttributeTest test) {
                classes.stream()
                        .filter(classIndex -> workspace.hasAttribute(classIndex, test.variable))
                        .forEach(first::set);
            }
        }
        if (first.isEmpty()) {
            first.set(classes.nextSetBit(0));
        }
        BitSet second = (BitSet) classes.clone();
        second.andNot(first);
        return List.of(first, second);
    }
}
