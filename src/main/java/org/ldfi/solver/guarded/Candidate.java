package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * A fault set that reaches hypotheses.
 *
 * @param claims the keys of the hypotheses that it is the witness of
 * @param followsRequest whether a claim lies after the root's first stage. Those stages usually deliver the evidence,
 *     so their witnesses are packed apart, and a run that loses its evidence does not take the others with it.
 */
record Candidate(int classIndex, IntList faults, LongList claims, boolean followsRequest) {}
