# Resilience4j's retries were combined with the traces without regard to the kind of failure

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** A traced retry of status 503 made every error retried, although `retryExceptions` excluded 500. A timeout that every trace showed as final was retried. One timeout that rightly had no retry erased the retries of errors.
- **Cause:** The failures were always united, and the attempts were compared as one number.
- **Fix:** A failure that the traces show only as final is not retried. A single attempt contradicts the configuration only if its failure is to be retried. A traced error counts only if 500 was traced, or the classes may cover it.
- **Test:** `TracedRetriesTest.aTracedRetryOfAnotherStatusDoesNotStandForEveryError`, `.aFailureThatNoTraceRetriesIsNotRetried`, `.aSingleAttemptContradictsOnlyTheRetriesOfItsFailure`.

**A regression,** found by an independent model tester: the failure of the last allowed attempt counted as final. Only a call that gave up earlier does now (`theFailureOfTheLastAllowedAttemptStaysRetried`).
