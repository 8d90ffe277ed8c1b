# `formula` and `explain` left out the given fault

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** Solutions of the formula passed under `inject`, and `explain` called a passing set unsafe.
- **Cause:** The lineage has the given fault built in, and only the export added it back.
- **Fix:** The formula has a unit clause for it. `explain` adds it to the set, and says so.
- **Test:** `PartViewsTest.formulaAndExplainIncludeTheGivenFault`.
