# A caller without a sidecar got Istio's retries

- **Found by:** an independent model tester.
- **Symptom:** The crash of one replica passed.
- **Cause:** Routes applied to every caller.
- **Fix:** The labels and annotations of the pods and the Namespace decide.
- **Test:** `ConfigPrecedenceTest.aCallerWithASidecarHasItsDefaultRetries`.
