# A resume passed the limit of 100 running campaigns

- **Found by:** an independent model tester.
- **How it showed:** 101 campaigns ran.
- **Cause:** only a new campaign was checked.
- **Fix:** a resume of an ended campaign is checked too. Entries of earlier formats replay under their own rule.
- **Test:** `EndRecordTest.aResumeBeyondTheLimitOfRunningCampaignsIsRefused`.
- **Cost:** none.
