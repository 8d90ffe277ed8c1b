# A pod whose calls bypass its sidecar got Istio's retries

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** With `includeOutboundIPRanges: ""`, a crash of one replica passed.
- **Cause:** The empty string and `*` were neutral for every annotation, and any span of the sidecar overrode them.
- **Fix:** Only `*` is neutral for the included ranges, and only the empty string for an exclusion. Otherwise the call gets the pessimistic values.
- **Test:** `TrafficSelectionTest.aCallThatMayBypassTheSidecarGetsNoRetries`.
