package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.Site;

/**
 * The attribute tests that a witness probably needs to be true: those of the spans that enclose its hypothesis, or an attempt that its faults
 * hit. A wrong guess only makes a pack sparser.
 */
final class RequiredAttributes {
    private final Workspace workspace;
    private final long hypothesisKey;
    private final int[] variables;
    private boolean hasFoundHypothesis;

    /** @param run a prediction of the injected faults, of the handler at {@code site} */
    RequiredAttributes(Workspace workspace, Derivation run, Site site, long hypothesisKey) {
        this.workspace = workspace;
        this.hypothesisKey = hypothesisKey;
        IntSet collected = new IntArraySet();
        collectTests(run, site, collected);
        variables = collected.toIntArray();
    }

    boolean matchesClass(int classIndex) {
        for (int variable : variables) {
            if (!workspace.hasAttribute(classIndex, variable)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether {@code run} holds the hypothesis or a faulted attempt. */
    private boolean collectTests(Derivation run, Site site, IntSet collected) {
        boolean isRequired = !hasFoundHypothesis && run.hypothesis != null && run.hypothesis.key() == hypothesisKey;
        hasFoundHypothesis |= isRequired;
        for (Derivation.Step step : run.steps) {
            if (step.child() instanceof Child.Rpc rpc) {
                Site attempt = workspace.sites.getChild(site, rpc.nameId);
                if (attempt.hasInjectedFault() || (step.run().undetermined && !hasFoundHypothesis)) {
                    isRequired |= collectTests(step.run(), attempt, collected);
                }
                isRequired |= attempt.hasInjectedFault() || step.run().result == ResultTable.UNAVAILABLE;
            } else if (step.run().steps.length > 0 || step.run().undetermined) {
                isRequired |= collectTests(step.run(), site, collected);
            }
        }
        for (int index = 0; isRequired && index < run.steps.length; index++) {
            Derivation.Step step = run.steps[index];
            if (step.child() instanceof Child.AttributeTest test && step.run().result == ResultTable.TRUE) {
                collected.add(test.variable);
            }
        }
        return isRequired;
    }
}
