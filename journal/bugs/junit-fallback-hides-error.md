# A fallback hid an `Error`, or ldfi's own exception for a null input

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** The test passed with that call untested.
- **Cause:** Both reached the caller's code, which could catch them.
- **Fix:** The run records them, and the test fails with the fault set and the stack trace.
- **Test:** `EscapesTest.fallbackHidesNeitherAnErrorNorANullArgument`.
