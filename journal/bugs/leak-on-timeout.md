# A leak on slow timeouts passed

- **Found by:** an independent model tester.
- **Symptom:** PASS for a pool of 5 that leaks on each timeout of 1 s.
- **Cause:** Only quick sets had more than 4 runs.
- **Fix:** The burst has 29 requests, for up to 3 minutes. See [the decision](../recovery-after-faults.md).
- **Test:** `RecoverySimulationTest`, `LEAK_ON_TIMEOUT`.
