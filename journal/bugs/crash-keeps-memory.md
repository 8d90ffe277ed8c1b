# A crashed process kept its memory

- **Found by:** an independent model tester.
- **Symptom:** PASS for a client that never reloads its Redis script.
- **Cause:** A crashed instance was restarted only after a failure.
- **Fix:** One further run ends its crash by a restart. See [the decision](../recovery-after-faults.md).
- **Test:** `RecoverySimulationTest`, `LOST_SCRIPT` and `aFailingRestartIsAFindingOnlyIfTheCrashCausesIt`.
