# 100,000 untraced requests ended every coordinator

Found by an independent model tester of 0.6.0.

**How it showed.** `OutOfMemoryError` at the first result of a target command without `attributes_traced`, and again at each restart.

**Cause.** The whole-run search made a class for each request at once, each with three bit sets as long as its index.

**Fix.** A class is a list of indexes. A split creates only as many classes as the window of pending candidates holds, and the other requests share one class that its own run splits again.

**Test.** `WholeRunStrategyTest.classesBeyondTheWindowAreSplitByLaterRuns`, and `EntryCostTest.anEntryCostsItsOwnSizePlusTheRequestsFindingsAndExperiments`.

**Cost.** One more round for each 4,096 classes.
