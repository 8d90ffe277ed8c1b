# The request of a deleted user failed every later night

- **Found by:** an independent model tester.
- **Symptom:** Correct services exited with 3, because the request of an old finding got 404 without faults.
- **Cause:** That of `renamed-attribute-fails-every-night`.
- **Fix:** A request that real services fail without faults is invalid too.
- **Test:** `EntryServicesIT.findingWhoseRequestIsNoLongerValidIsUnknownAndFailsNoBuild`.
- **Cost:** A defect that fails an unsampled request without faults is named in the report, and does not fail the build.
