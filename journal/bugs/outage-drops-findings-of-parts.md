# A run with parts dropped the findings that it had seen

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** After an outage until the deadline, each running part had no result, and the exit code was 3.
- **Cause:** Only the undivided path kept the last status.
- **Fix:** The driver fetches the status of a part whenever its count of findings changes, and stores it as the part's result.
- **Test:** `CampaignDriverTest.outageUntilTheDeadlineKeepsTheFindingsThatWereSeen`.
