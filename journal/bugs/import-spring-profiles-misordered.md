# One active Spring profile hid another

- **Found by:** an independent model tester.
- **Symptom:** The effective value was 1, and the mesh had 3.
- **Cause:** Profiles were ordered by file name, and `!prod` was always active.
- **Fix:** Each active profile may be the last, and a plain negation is evaluated.
- **Test:** `ConfigPrecedenceTest.springDocumentsOverrideOneAnotherInSpringsOrder`.
