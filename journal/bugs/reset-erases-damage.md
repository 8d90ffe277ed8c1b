# `reset` erased what a fault had left

- **Found by:** an independent model tester.
- **Symptom:** PASS for a Redis lock that never expires.
- **Cause:** `reset` ran before the requests that test the recovery.
- **Fix:** The baseline measures how many consecutive requests pass without it, and that many go without it. See [the decision](../recovery-after-faults.md).
- **Test:** `RecoverySimulationTest`, `STUCK_LOCK` and `requestsThatNeedTheResetCommandPassWithALimit`.
