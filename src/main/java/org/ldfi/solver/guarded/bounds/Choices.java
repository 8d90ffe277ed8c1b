package org.ldfi.solver.guarded.bounds;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Site;
import org.ldfi.lineage.graph.SiteTree;

/** A {@link Witness} that is resolved against a site: fault numbers and assumptions, in the order of the run. */
public record Choices(IntList drops, IntList sharedFaults, List<TestResult> assumptions) {
    public static Choices resolve(@Nullable Witness witness, Site site, SiteTree sites) {
        Choices choices = new Choices(new IntArrayList(), new IntArrayList(), new ArrayList<>());
        choices.addWitness(witness, site, sites);
        return choices;
    }

    private void addWitness(@Nullable Witness witness, Site site, SiteTree sites) {
        if (witness instanceof Witness.Both both) {
            addWitness(both.first(), site, sites);
            addWitness(both.second(), site, sites);
        } else if (witness instanceof Witness.Below below) {
            addWitness(below.inner(), sites.getChild(site, below.nameId()), sites);
        } else if (witness instanceof Witness.Drop drop) {
            drops.add(site.getFault(drop.drop()));
        } else if (witness instanceof Witness.SharedFault fault && !sharedFaults.contains(fault.variable())) {
            sharedFaults.add(fault.variable());
        } else if (witness instanceof Witness.Assumption assumption) {
            assumptions.add(new TestResult(site, assumption.test(), assumption.result()));
        }
    }
}
