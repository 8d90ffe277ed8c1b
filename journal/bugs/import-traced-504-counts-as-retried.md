# `error` was retried although the callee's status 504 is not

- **Found by:** an independent model tester.
- **Symptom:** An error passed under `retryOn: 500`.
- **Cause:** An answered 504 is `error`, but its status was not recorded.
- **Fix:** The status of each attempt with that result is.
- **Test:** `ConfigPrecedenceTest.anErrorIsRetriedOnlyIfEachOfItsStatusesIs`.
