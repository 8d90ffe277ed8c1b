package org.ldfi.solver.finder;

import java.util.BitSet;
import org.ldfi.model.Cause;
import org.ldfi.model.FaultSet;

/** Receives minimal failing sets, as {@link org.ldfi.solver.StrategyContext#reportFailingSet} does. */
public interface FailingSetSink {
    void reportFailingSet(long seed, BitSet requests, FaultSet faults, Cause cause, int round);
}
