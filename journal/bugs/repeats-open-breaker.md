# The repeats opened a breaker of 60 s, which gave a finding

- **Found by:** an independent model tester.
- **Symptom:** A finding for one error that a retry handles.
- **Cause:** One of three tests of recovery waited for only a window.
- **Fix:** All use one wait, of 65 s or a window. See [the decision](../recovery-after-faults.md).
- **Test:** `RecoverySimulationTest`, the twin of `CUMULATIVE_BREAKER_NEVER_CLOSES`.
