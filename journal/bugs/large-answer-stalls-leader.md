# A large answer stalled the leader

Found by an independent model tester of 0.6.0.

**How it showed.** Entries took up to 7 s and the stop over 20 s. `run` wrote `cluster-unavailable` with 0 experiments.

**Cause.** The state machine united all failing sets, and copied their diagram six times at the end.

**Fix.** The client unites them; see [the design](../answer-outside-the-coordinator.md).

**Test.** `EntryCostTest.anEntryCostsItsOwnSizePlusTheRequestsFindingsAndExperiments` and `RunDeadlineTest.aLargeAnswerEndsTheSearchEarlier`.

**Cost.** The design has the client's time.
