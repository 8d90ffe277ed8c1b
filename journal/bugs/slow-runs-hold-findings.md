# Slow experiments held every finding

**Found by** an independent tester of the limits, and in four of six independently written meshes.

**How it showed.** A third of round 2 waited for a timeout of an hour. A crash that failed at once was no finding for that hour, while most workers were idle.

**Cause.** A round released only runs that were slower than its 90th percentile, by prediction or by the leader's clock. Without packs no run had a prediction, and nothing
listed the failing sets of the size that was being gathered.

**Fix.** [slow-runs.md](../slow-runs.md).

**Tests.** `SlowRunsTest.failureOfOneFaultIsAFindingWhileCallsWaitForTheirTimeouts` (3,708 simulated seconds before, under 120 after), and `RoundDurationsTest`.
