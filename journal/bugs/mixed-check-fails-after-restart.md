# A check with a keyed and a global assertion gave a false finding after a restart

- **Found by** a model tester, with a billing double that keeps its charges in memory. It was a regression of the test for a fallback that never ends.
- **Cause.** That test tells the check no fault, which enabled its assertion on all orders. A check counted as global only if it passed for an unused run id on a new system, which a keyed assertion prevents.
- **Fix.** The failure is disregarded, with the limit `global-check`, if the request shows no fallback: its calls and response are those of the baseline. The check must also pass when it is told the faults.
  And for an unused run id with the response of the faulted run, it must fail now and pass on a new system, which only a check that reads other runs can do.
- **A regression.** The first version only required a failure for an unused run id, which every check that needs a record has. A model tester showed that a service which silently discarded its writes then passed
  (`aSilentLossAfterARestartIsFound`).
- **Test.** `RestartSimulationTest.aCheckThatAlsoReadsOtherRunsCountsOnlyForAFallback`.
- **Rejected on paper.** A control with a restart by SIGTERM would excuse every fallback that follows a lost session or script, since a clean restart loses those too.
- **Limit.** If the global assertion also applies under faults, or the keyed one needs a record for the response of the faulted run, the failure after a restart is still a finding. It equals that of a service which loses new writes.
