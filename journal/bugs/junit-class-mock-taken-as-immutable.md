# Mocks and static fields counted as immutable

- **Found by:** an independent model tester of 0.6.0; the static case was in the project's own records.
- **Symptom:** A failing `verify`, or a static list that the test method resets, was predicted to pass.
- **Cause:** That state is in no captured field. Enums and `ThreadLocal` objects were skipped too.
- **Fix:** A call of a mock, a write of a static field, or a read of one with a mutable object makes the evidence unstructured. The traversal enters enums.
- **Test:** `EscapesTest.stateOutsideTheCapturedFieldsIsNotPredicted`.
