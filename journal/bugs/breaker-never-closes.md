# A breaker that never closed passed

- **Found by:** an independent model tester.
- **Symptom:** PASS for a breaker that opens after 3 consecutive failures, for good.
- **Cause:** Only the repeats under a lasting crash were consecutive, and no request followed them.
- **Fix:** Each fault meets a burst, and one check of recovery follows every series of faulted requests. See [the decision](../recovery-after-faults.md).
- **Test:** `RecoverySimulationTest`, `LATCHED_BREAKER`.
