# A retry on one status covered every error

- **Found by:** an independent model tester.
- **Symptom:** `retryOn: 500` passed the errors of a callee that answers 503. `5xx` passed gRPC errors, which have the HTTP status 200.
- **Cause:** `error` always stood for 500 and `INTERNAL` at once.
- **Fix:** It is retried only if the status of its protocol and each traced one are. `retryOn: 503` alone still retries nothing, which is pessimistic, and is now listed.
- **Test:** `ConfigPrecedenceTest.anErrorIsRetriedOnlyIfEachOfItsStatusesIs`.
