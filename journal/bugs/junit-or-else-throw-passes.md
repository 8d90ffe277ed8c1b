# An `AssertionError` that the JDK throws left a test green

- **Found by:** an independent model tester.
- **Symptom:** `orElseThrow(AssertionError::new)` in a future with a fallback passed.
- **Cause:** The hooks are at `athrow` outside the JDK.
- **Fix:** The call sites of `orElseThrow` and its relatives wrap their supplier, and those of `completeExceptionally`, `failedFuture` and `failedStage` record their argument.
- **Rejected on paper:** A hook in the error's constructor. It would fail a test with the stub `thenThrow(new AssertionError())` that is never called.
- **Test:** `EscapesTest.assertionErrorThatTheJdkThrowsFailsTheRun`.
