# One key named two campaigns if only one had parts

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** A second `submit --key K` with other scopes started another campaign.
- **Cause:** Nothing compared `K` with `K#part-N`.
- **Fix:** The state machine looks keys up among groups, and compares identities before it changes a part.
- **Test:** `CampaignGroupTest.aKeyNamesOneCampaignWithOrWithoutParts`.
