# `report` deleted the reports during an outage

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** It exited with 3, and the top `result.json` and reports were gone.
- **Cause:** They were deleted before the cluster was asked.
- **Fix:** They are deleted after the first acknowledged submission, or just before the result of a part is replaced.
- **Test:** `CampaignDriverTest.failedCommandsLeaveTheReports`.
