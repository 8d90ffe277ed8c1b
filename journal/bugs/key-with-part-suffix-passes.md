# A key that ended in `#part-N` got another campaign's verdict

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** `wait` exited with 0 for a failing campaign with the key `night#part-2`.
- **Cause:** Clients took every such key for that of a part.
- **Fix:** A request says whether it is a part. A key that a campaign outside the group holds is refused.
- **Test:** `CampaignGroupTest.aKeyInTheFormOfAPartsKeyJoinsNoOtherCampaign`, `ClusterGroupsIT`.
