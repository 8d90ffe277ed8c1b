# Requests without faults could fail for a whole window

- **Found by:** an independent model tester.
- **Symptom:** PASS for a cached error, if `expect` allowed 503 under faults.
- **Cause:** The requests that directly followed a run were judged as if they had faults.
- **Fix:** They are judged strictly. See [the decision](../recovery-after-faults.md).
- **Test:** `RecoverySimulationTest`, `CACHED_ERROR`; `PassEvidenceIT.withMayFailTheNextRequestMustStillPass`, which replaces a test of the opposite.
