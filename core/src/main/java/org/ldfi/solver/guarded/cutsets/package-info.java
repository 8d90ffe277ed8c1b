/**
 * The cut set analysis: it lists the few combinations of shared faults that can take part in a failure, so that a search need not
 * branch on every pair of them. journal/cut-sets.md has the design and its figures.
 */
@NullMarked
package org.ldfi.solver.guarded.cutsets;

import org.jspecify.annotations.NullMarked;
