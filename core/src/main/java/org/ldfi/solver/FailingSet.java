package org.ldfi.solver;

import java.util.BitSet;
import org.ldfi.model.FaultSet;
import org.ldfi.solver.diagram.SetLabel;

/**
 * A minimal failing set of a confirmed finding.
 *
 * @param requests the indexes of the requests for which it is minimal; shared between sets, so never modified
 * @param predicted whether the set has no result for the first of {@code requests}
 */
public record FailingSet(long seed, BitSet requests, FaultSet faults, String findingId, boolean predicted) {
    public SetLabel toLabel() {
        return new SetLabel(seed, requests, findingId, predicted);
    }

    public boolean matchesRequest(long requestSeed, int requestIndex) {
        return seed == requestSeed && requests.get(requestIndex);
    }
}
