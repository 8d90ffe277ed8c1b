# `cancel` did not end a campaign that `run` drove

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** `run` exported the cancelled parts and submitted the next ones.
- **Cause:** The client cancelled only the parts that existed.
- **Fix:** One log entry cancels the group, which refuses parts until a new command resumes it.
- **Test:** `CampaignGroupTest.aCancellationRefusesLaterPartsUntilACommandResumesTheCampaign`.
