# A compensation counted as a retry if the handler answered 4xx

- **Found by:** an independent model tester.
- **Symptom:** An error passed that no purchase had survived.
- **Cause:** Only a failed handler made a retry doubtful.
- **Fix:** One that declines the request does too.
- **Test:** `TraceEvidenceTest.onlyTheSameRequestInAHandlerThatItHelpedIsARetry`.
