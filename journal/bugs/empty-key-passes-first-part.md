# With `--key ''`, the first part gave the verdict

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** `wait` and `export` passed a mesh whose second flow had a finding.
- **Cause:** The leader checked the length of `#part-0`, and the client's pattern did not take that for a part's key.
- **Fix:** The leader checks the group's key, and the log relates the parts. Logged campaigns with an empty key get their group.
- **Test:** `CampaignGroupTest.aKeyNamesOneCampaignWithOrWithoutParts`, `LegacyGroupsTest.labelsAndKeysRelateTheParts`.
