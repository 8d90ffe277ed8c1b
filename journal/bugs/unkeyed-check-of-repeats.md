# A check without a run id saw only the last request under a lasting crash

- **Found by** a model tester's reading, and reproduced in the simulation.
- **How it showed.** Every fifth request after a mark-down left a wrong state, which the next request overwrote. The campaign passed.
- **Cause.** The checks followed all requests, since they may need the crashed instance. Without `${run_id}`, only the last one says anything then.
- **Fix.** A check that uses no proxy runs before each further request, while the crash lasts. Its failure ends the requests, and it is judged as usual once the crash has ended.
  If it passes then, it needs the recovery, and the requests are sent again without checks between them.
- **Tests.** `HiddenFailureSimulationTest.aRareViolationAfterAMarkDownIsFoundWithoutARunId` and `RepeatedCheckSimulationTest.aCheckThatNeedsTheRecoveryDoesNotEndTheRepeatedRequests`.
- **Cost.** 28 checks for each crash, and one more window if the check needs the recovery.
- **Rejected on paper.** Ending the crash for each check would let health checks mark the instance up. Running all checks at the end would fail each one that compares the response with the latest state.
- **Limit.** A check that uses a proxy, needs the recovery or follows `reset` still sees only the last request.
