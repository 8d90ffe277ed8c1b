# A fallback with a generated id passed without its fault

Found by an independent model tester.

**How it showed.** Once health checks had marked an instance down, its caller sent `/item/NUMBER` to a backup, and did not handle its failure. The verdict was PASS.

**Cause.** No names were learned from delayed requests. Each offered a point with its own number, which was taken for a stray retry and never fired.

**Fix.** `DelayedRuns` compares the delayed runs of one phase, as other repeats are compared.

**Test.** `LaterRequestsIT.aGeneratedIdIsNoPartOfTheNameOfADelayedCall`.

**Cost.** The experiments in progress begin again once for each such name.
