# The end of a campaign with many request classes stalled or ended the coordinators

Found by an independent model tester of 0.6.0.

**How it showed.** With 100,000 classes, an end record of 630 MB and `cluster-unavailable`. With 140,000, `OutOfMemoryError` at the verdict and at each restart.

**Cause.** The export held a dense bit set for each class. No client read it.

**Fix.** That section is empty, and a coordinator never builds those bit sets.

**Test.** `EntryCostTest.anEntryCostsItsOwnSizePlusTheRequestsFindingsAndExperiments`.

**Cost.** None.
