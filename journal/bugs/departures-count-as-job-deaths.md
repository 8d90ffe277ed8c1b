# Ten departures during one solver job ended its campaign

- **Found by:** reading the code, by an independent model tester of 0.6.0.
- **How it showed:** in the simulation, `internal-error` with "10 workers died".
- **Cause:** a worker that left was treated like one that the job had killed.
- **Fix:** a worker that a signal has stopped abandons no job.
- **Test:** `SchedulingTest.workersThatLeaveDuringOneSolverJobDoNotEndTheCampaign`.
