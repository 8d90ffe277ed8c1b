# An open breaker without a fallback passed as a spent retry budget

- **Found by:** an independent model tester.
- **Symptom:** PASS with a warning, although every request from the fourth on failed while an optional service was down.
- **Cause:** Any failure that ended with the fault was excused.
- **Fix:** The failed request must lack a call that saved an earlier one, must not have a 2xx status, and a request without faults must pass at once. See [the decision](../recovery-after-faults.md).
- **Test:** `RecoverySimulationTest`, `BREAKER_WITHOUT_FALLBACK` and `BREAKER_SKIPS_RETRY`.
