# A second `assertAtMost` replaced a stricter one

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** A counter passed its first maximum unnoticed.
- **Cause:** The map kept the last value.
- **Fix:** It keeps the smallest.
- **Test:** `CallContextTest.laterMaximumDoesNotReplaceAStricterOne`.
