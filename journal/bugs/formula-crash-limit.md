# `formula` crashed at the crash limit

Found by an independent model tester.

**How it showed.** A `ClassCastException` after a campaign with mid-run crashes and `--max-crashes 1`.

**Cause.** At the limit, the search also excludes the variables of instances, which are no faults.

**Fix.** The clause leaves them out. The cardinality constraint on crashes already covers them.

**Test.** `FormulaTest.crashLimitCoversMidRunCrashes`.

**Cost.** None.
