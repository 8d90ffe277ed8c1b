package org.ldfi.solver.inferred.fit;

import java.util.BitSet;

/**
 * The state of each row at one point of a shape.
 *
 * @param timesMs when all that precedes the point has ended
 * @param visible the features that precede the point
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Replay(String[][] features, long[] timesMs, BitSet visible) {
    /** Returns the replay of a parallel branch. */
    Replay forkReplay() {
        return new Replay(features, timesMs.clone(), (BitSet) visible.clone());
    }
}
