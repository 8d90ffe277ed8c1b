# A sidecar's attempts applied to the timeouts of its caller

- **Found by:** an independent model tester.
- **Symptom:** Two lost requests passed, although the caller makes two attempts.
- **Cause:** `5xx` always covered timeouts.
- **Fix:** A proxy retries only as many timeouts as its `perTryTimeout` fits into the caller's and the route's.
- **Test:** `ConfigPrecedenceTest.aSidecarRetriesOnlyTheTimeoutsThatEndBeforeThatOfItsCaller`.
