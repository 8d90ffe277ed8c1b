# A handled constraint violation made the database optional

- **Found by:** an independent model tester.
- **Symptom:** The mesh passed an error of the database.
- **Cause:** Each failed query was an `error`.
- **Fix:** A violated constraint is a rejection, like the status 404.
- **Test:** `TraceEvidenceTest.aViolatedConstraintIsNoFailureOfTheDatabase`.
