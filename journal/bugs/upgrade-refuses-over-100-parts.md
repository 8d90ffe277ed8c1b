# An embedded campaign of 0.6.0 with over 100 parts could not be resumed

- **Found by:** an independent model tester.
- **Symptom:** Every resume exited with 2, "100 campaigns are running", and `report` lacked the findings of the parts after the hundredth.
- **Cause:** The embedded log has no end records, so to another search version every finished part was still running. The limit then refused the logged submissions of the later parts.
- **Fix:** The entry that marks the end also ends the campaign for another version, as a cancellation does. A resume searches it again.
- **Test:** `LogUpgradeTest.campaignsThatAnotherVersionHasEndedDoNotCountAsRunning`.
