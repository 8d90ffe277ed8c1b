package org.ldfi.solver.finder;

import java.util.List;
import org.ldfi.model.FaultSet;

/** One step of a sequence of dependent runs, all with the same seed and request. */
interface Procedure {
    /** Returns the set that must run. */
    FaultSet getFaults();

    /** Returns the steps that follow from the result of {@link #getFaults}. */
    List<Procedure> acceptResult(RunResult result);
}
