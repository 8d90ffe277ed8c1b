# `mesh check` missed a call by requests without its attribute

- **Found by:** an independent model tester.
- **Symptom:** The mesh skipped a call that every request now makes.
- **Cause:** Only present values were compared with a `when`.
- **Fix:** Five invocations without the attribute are a difference.
- **Test:** `MeshCheckTest.aCallForAFurtherValueOfItsAttributeIsADifference`.
