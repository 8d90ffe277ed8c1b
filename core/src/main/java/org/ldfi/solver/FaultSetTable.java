package org.ldfi.solver;

import java.util.Arrays;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Interner;

/** Assigns consecutive ids to distinct fault sets, which it stores as sequences of interned faults. */
public final class FaultSetTable {
    private final Interner<Fault> faults = new Interner<>();
    private final IntSequenceTable sets = new IntSequenceTable();

    public int internSet(FaultSet set) {
        int[] faultIds = new int[set.size()];
        Arrays.setAll(faultIds, index -> faults.internValue(set.faults().get(index)));
        return sets.internSequence(faultIds);
    }

    /** Returns the id of {@code set}, or {@link IntSequenceTable#ABSENT}. */
    int findId(FaultSet set) {
        int[] faultIds = new int[set.size()];
        Arrays.setAll(faultIds, index -> faults.findId(set.faults().get(index)));
        return sets.findId(faultIds);
    }

    FaultSet getSet(int id) {
        return new FaultSet(
                Arrays.stream(sets.getSequence(id)).mapToObj(faults::getValue).toList());
    }
}
