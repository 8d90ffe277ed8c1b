# The end of a run released a call without a timeout

- **Found by:** an independent model tester.
- **Symptom:** PASS for a shared fetch that blocks all later requests after one lost message.
- **Cause:** The proxy closed the silent connection when the run ended.
- **Fix:** If a caller leaves a dropped call open, one run and the burst leave its connection open too. See [the decision](../recovery-after-faults.md).
- **Test:** `RecoverySimulationTest`, `CALL_WITHOUT_TIMEOUT`; `HungConnectionsTest`.
