# A mesh with an escaped control character was refused once it had parts

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** `YAML does not allow the character U+0092`, for an ASCII file.
- **Cause:** A part's mesh is written as JSON and read as YAML, and JSON does not escape those characters.
- **Fix:** `PartPlan` escapes them. The digest still covers the unescaped text.
- **Test:** `PartViewsTest.requestWithEscapedControlCharactersRunsInEveryPart`.
