# The headline was PASS after a failed rerun

- **Found by** an independent model tester.
- **Symptom:** It was so if the target exited, or failed with another cause.
- **Cause:** A target failure was discarded, and another cause only made the old finding `unknown`.
- **Fix:** A target failure counts if it repeats and a run without faults is answered. Another cause is a new finding. A rerun without an answer gives exit code 3.
- **Test:** `EarlierFindingsTest.targetThatExitsAgainStillFails`, `EarlierFindingsTest.rerunWithAnotherCauseIsANewFindingThatTheOldAcceptanceDoesNotCover`.
- **Cost:** Two more runs after a target failure; two optional keys in comparison.json.
