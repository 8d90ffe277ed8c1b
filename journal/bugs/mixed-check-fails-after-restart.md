# A check with a keyed and a global assertion gave a false finding after a restart (open)

- **Found by** a model tester, with a billing double that keeps its charges in memory. It was a regression of the test for a fallback that never ends.
- **Cause.** That test tells the check no fault, which enabled its assertion on all orders. A check counted as global only if it passed for an unused run id on a new system, which a keyed assertion prevents.
- **A failed attempt.** The failure is disregarded, with the limit `global-check`, if the request shows no fallback: its calls and response are those of the baseline. The check must also pass when it is told the faults.
  And for an unused run id with the response of the faulted run, it must fail now and pass on a new system, which only a check that reads other runs can do.
- **A regression.** The first version only required a failure for an unused run id, which every check that needs a record has. A model tester showed that a service which silently discarded its writes then passed
  (`aSilentLossAfterARestartIsFound`).
- **Undone.** Another model tester gave that service a check with both assertions, and it passed again: the orders lost after the restart fail the global assertion as erased ones do. A false pass is worse than this
  false finding, which a check of only its own run avoids.
- **Test.** In `RestartSimulationTest`, `aCheckThatAlsoReadsOtherRunsPassesAfterARestart` is an expected failure. `aSilentLossAfterARestartIsFoundByACheckThatAlsoReadsOtherRuns` failed before the undo.
- **Rejected on paper.** A control with a restart by SIGTERM would excuse every fallback that follows a lost session or script, since a clean restart loses those too.
- **Not tried.** Comparing the reason of the latest check with that for an unused run id. That separates the cases only if the keyed assertion comes first.
