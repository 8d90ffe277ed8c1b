package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.Rule;

/**
 * A fault set that reaches hypotheses.
 *
 * @param claims the keys of the hypotheses that it is the witness of
 * @param target the hypothesis that it was found for
 * @param anchor a handler that every run starts in which these faults reach {@code target}
 * @param followsRequest whether a claim lies after the root's first stage. Those stages usually deliver the evidence,
 *     so their witnesses are packed apart, and a run that loses its evidence does not take the others with it.
 * @param decidesOutcome whether it is one fault with a claim in the client. It is then likely to be a finding, and in
 *     a pack the unpredicted results below the client would keep it from its claim.
 */
record Candidate(
        int classIndex,
        IntList faults,
        LongList claims,
        Derivation.Hypothesis target,
        Rule anchor,
        boolean followsRequest,
        boolean decidesOutcome) {}
