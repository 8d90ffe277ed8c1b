# A compensating request was imported as a retry

- **Found by:** an independent model tester.
- **Symptom:** The mesh passed an error that had failed every traced handler.
- **Cause:** Attempts were chained by their callee alone.
- **Fix:** A retry must repeat the path or statement, and does not count if its handler then fails for no other cause.
- **Test:** `TraceEvidenceTest.onlyTheSameRequestInAHandlerThatItHelpedIsARetry`.
