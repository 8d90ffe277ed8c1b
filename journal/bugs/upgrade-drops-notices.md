# A reconstructed verdict lost its warnings

- **Found by** a model reviewer, from the code.
- **Symptom:** after an upgrade of killed coordinators, a verdict no longer named the workers that were left out, or what real services had left untested.
- **Cause:** `ReconstructedResult` cleared all notices, to remove those of a search that had not run.
- **Fix:** it removes only those.
- **Test:** `EndRecordTest.aLogWithoutEndRecordsKeepsTheNoticesOfAVerdict`.
- **Cost:** none. The notices and promises of the old solver are not in the log.
