# The future of a branch lost its exception

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** A `Retry` with `retryExceptions` around a `TimeLimiter` never retried.
- **Cause:** A branch was reduced to the result `error`.
- **Fix:** `get` throws the branch's exception. The branch's result names the classes and messages, so that the search sees what the handler sees. An exception with further fields makes the evidence unstructured.
- **Test:** `CallContextTest.futureThrowsTheExceptionOfItsBranch`.
