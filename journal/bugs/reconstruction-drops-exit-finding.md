# An upgrade dropped the finding of a cancelled campaign

- **Found by:** an independent model tester.
- **Symptom:** After an upgrade of killed coordinators, a finding that came from repeated exits of the target was gone.
- **Cause:** Only a logged verdict checked that the findings can be restored. A logged stop did not.
- **Fix:** Both ask `ForeignReplay.canRestoreFindings`.
- **Test:** `EndRecordTest.aCancelledCampaignWithAFindingFromFailedAttemptsIsSearchedAgain`.
- **Cost:** Such a campaign runs again although it was cancelled. Keeping it ended would report too few findings.
