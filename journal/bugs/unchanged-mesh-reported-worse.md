# Another worker count made an accepted finding worse

Found by an independent model tester of 0.6.0.

**How it showed.** With 4 workers instead of 2, a third request ran, whose count was 6 instead of 3. The night exited with 1.

**Cause.** A count that all pinned runs shared was taken for that of every run. Which sets run depends on the workers.

**Fix.** Counts are compared only on the same experiment.

**Test.** `PinnedCountsTest.otherWorkerCountLeavesAnUnchangedMeshAccepted`, `GeneratedAcceptancesTest`.
