package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * A fault set that reaches hypotheses.
 *
 * @param claims the keys of the hypotheses that it is the witness of
 */
record Candidate(int classIndex, IntList faults, LongList claims) {}
