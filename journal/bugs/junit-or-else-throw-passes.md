# An `AssertionError` that the JDK throws left a test green

- **Found by:** an independent model tester.
- **Symptom:** `orElseThrow(AssertionError::new)` in a future with a fallback passed.
- **Cause:** The hooks are at `athrow` outside the JDK.
- **Fix:** The call sites of the JDK's `orElseThrow` wrap their supplier, and those of `completeExceptionally`, `failedFuture` and `failedStage` record their argument.
- **Rejected on paper:** A hook in the error's constructor. It would fail a test with the stub `thenThrow(new AssertionError())` that is never called.
- **A regression of the first fix:** It matched any method named like `getOrThrow`, to cover other libraries. Another model tester showed that it replaced the suppliers of a project's own methods, and gave
  a `VerifyError` for varargs. It also counted an error that had not completed its future (`ThrowHooksTest`). So the like methods of other libraries have no hook.
- **Test:** `EscapesTest.assertionErrorThatTheJdkThrowsFailsTheRun`.
