# Istio's default retries were missing, or erased traced ones

- **Found by:** an independent model tester.
- **Symptom:** A crash without a VirtualService, and a retried error with one, were false findings. `defaultHttpRetryPolicy` was not read.
- **Cause:** Defaults came only with a route, and a proxy's retries replaced the caller's.
- **Fix:** A sidecar has its default route, and the two layers of retries are combined for each failure.
- **Test:** `ConfigPrecedenceTest.tracedRetriesRemainBesideThoseOfASidecar`, `theMeshConfigurationReplacesTheDefaultRetries`.
