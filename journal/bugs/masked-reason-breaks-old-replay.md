# A finding of 0.3.0 did not replay once its reason was masked

Found by an independent model tester.

**How it showed.** The stored `session_count=2` was compared with `session_count=***`.

**Cause.** Only the new reason was masked.

**Fix.** `replay` masks the stored reason too.

**Test.** `FailedResponsesIT.findingWhoseStoredReasonHasACredentialReplays`.

**Cost.** None.
