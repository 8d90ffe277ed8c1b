# A double charge or an exit after the restart of a crashed instance passed

- **Found by** an independent model tester.
- **How it showed.** One service replayed its journal after SIGKILL and charged the order twice. Another exited 2 s after each such start. Both campaigns printed PASS.
- **Cause.** The test of a restart ended at the first passing request. It skipped the run's check, because test doubles keep their records in memory.
- **Fix.** `CrashedInstances` repeats that check. A failure counts if the same run passes after a restart with SIGTERM, and then fails for a window after another with SIGKILL.
  A window, the check and a request follow the restart of a single fault.
- **Rejected.** A control without faults: the records of a fallback service exist only under faults, so its test double would give a false finding.
  A window for every set of crashes: that is quadratic.
- **Tests.** `HiddenFailureSimulationTest.aViolationAfterARestartIsFoundIfItNeedsTheCrash` and `aWindowFollowsTheRestartOfACrashedInstance`.
- **Cost.** One window for each passing single crash. With several copies it runs beside the others.
- **What remains.** State that a clean restart also corrupts or loses looks like that of a test double. With `reset`, the check runs only directly after the restart.
