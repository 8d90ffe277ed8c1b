# A team's share grew with its number of campaigns

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** A team with one campaign got 10% of the worker time beside a team with nine.
- **Cause:** Slots were reserved equally for each short campaign, which overrode the fair queueing.
- **Fix:** They are divided among the tenants first.
- **Test:** `TenantShareTest.aTeamWithManyShortCampaignsGetsNoMoreThanAnother`, which measured 10% before.
