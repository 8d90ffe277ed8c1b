# A request for the next id was read as a retry

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** A handler that skipped `/accounts/17` and read `/accounts/42` got `retry_on`.
- **Cause:** Requests were compared without their ids.
- **Fix:** Ids count for an operation that the endpoint has called successfully on several paths in one invocation. The hash of the path is no tag, since that would defeat the dictionary of the temporary file.
- **Test:** `TracedRetriesTest.aRequestForAnotherIdIsNoRetry`.

**What failed.** Always comparing the ids lost each retry that has a new id, as those of the round trip tests do.

The next version took `POST /login` and `POST /payments/ID` for an iteration, since both spans are named `POST`. An independent model tester found that. The operation now includes the path without its ids
(`aRetryWithANewIdStaysARetryBesideAnotherRouteOfItsCallee`).
