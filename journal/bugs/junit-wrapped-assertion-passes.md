# An assertion inside a future left the test green

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** `join` wrapped the failed assertion, and the caller used its fallback.
- **Cause:** Only the outermost exception of a handler was tested.
- **Fix:** Causes and suppressed exceptions count. So does an assertion whose error is caught: a hook sees it when it is thrown. One inside another assertion, such as `anySatisfy`, does not count.
- **Test:** `EscapesTest.wrappedOrCaughtAssertionFailsTheRun`.
