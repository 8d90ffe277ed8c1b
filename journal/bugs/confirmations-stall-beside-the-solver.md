# Confirmations stalled while the solver was busy

**Found by** the author of the hard meshes: 800 runs waited for 286 s with none open.

**Cause.** The search allowed further confirmations when a result left no run open. The last result is the second run of a confirmation, which the search never got.

**Fix.** `Strategy.acceptRepeatedResult` tells it. Slow runs no longer count as open for this rule.

**Test.** `SlowRunsTest.confirmationsContinueWhileTheSolverIsBusy`: 39 findings between two jobs before, and 74 after.
