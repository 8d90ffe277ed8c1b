# `--confirm all` on millions of failing sets ended every coordinator

Found by an independent model tester of 0.6.0.

**How it showed.** `OutOfMemoryError` on a mesh of 300 calls, and again at each restart, whatever the budget.

**Cause.** One entry selected every set of a diagram, at about 1 kB each.

**Fix.** The diagrams wait in a queue, and 4,096 sets at a time are selected as earlier ones have run. `--confirm N` cannot do so, because it needs the smallest sets, so it ends with `limit-exceeded` past [200,000 selected sets](selection-limit-by-heap.md).

**Test.** `EntryCostTest.anEntryCostsItsOwnSizePlusTheRequestsFindingsAndExperiments`, `EntryCostTest.aSelectionThatIsTooLargeEndsItsCampaignWithItsResults` and `CrashedCoordinatorIT`.

**Cost.** That limit on `--confirm N`.
