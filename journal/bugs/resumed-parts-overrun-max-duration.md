# A resume with many finished parts overran `--max-duration`

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** 69 to 87 s for a budget of 60 s, with 999 finished parts.
- **Cause:** Their reports were written after the search had used the budget.
- **Fix:** The driver writes one between two polls. The replay of an embedded log still has no deadline.
- **Test:** `CampaignDriverTest.finishedPartsGetTheirReportsWhileTheOthersRun`.
