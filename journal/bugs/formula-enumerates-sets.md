# `formula` printed nothing for minutes

Found by an independent model tester of 0.6.0.

**How it showed.** On a campaign of 6 s with 8 million failing sets.

**Cause.** The lineage gives about one clause for each failing set.

**Fix.** Past a work limit of a few seconds, the clauses come from the stored diagram: two for each node. The minimal solutions are the same. The others differ, since every superset of a failing set within the size is then a solution.

**Test.** `FormulaTest` checks both encodings with a SAT solver.

**Cost.** None.
