package org.ldfi.solver.guarded;

import org.ldfi.lineage.graph.Rule;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.Part;

/** Divides keys and rules among jobs. */
final class Parts {
    private Parts() {}

    static Part createPart(int index, int count) {
        return Part.newBuilder().setIndex(index).setCount(count).build();
    }

    static boolean contains(Part part, long key) {
        return Math.floorMod(key, part.getCount()) == part.getIndex();
    }

    static boolean containsHypothesis(Job job, WitnessPathMap.Proposal proposal) {
        return contains(job.getRules(), proposal.partKey());
    }

    static boolean containsRule(Job job, Rule rule) {
        return job.getSubproblem().hasRuleKey()
                ? job.getSubproblem().getRuleKey() == rule.key
                : contains(job.getRules(), rule.key);
    }
}
