# A single exit passed

- **Found by:** an independent model tester.
- **Symptom:** PASS without a warning for an exit just before a restart, and with one for an exit in a void run.
- **Cause:** Nothing inspected the processes before a stop, and passes refuted a void exit.
- **Fix:** Both open the gap `unattributed-exit`, which a finding with that exit closes. See [the decision](../recovery-after-faults.md).
- **Test:** `RecoverySimulationTest`, `aSingleExitBeforeARestartIsNoPass` and `aSingleExitInAVoidRunIsNoPass`.
