# `mesh check` reported a traced timeout when the new traces had no error

- **Found by:** an independent model tester.
- **Symptom:** 100 ms differed from the unchanged 5 s of a route.
- **Cause:** A configured upper bound was compared with the smaller traced value.
- **Fix:** The mesh lists the configured settings of such a call, and the check compares those.
- **Test:** `MeshCheckTest.tracesWithoutTheTimeoutOfTheCallerShowOnlyAChangeOfItsSidecar`.
