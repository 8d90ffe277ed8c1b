# A restarted search counted its fault sets twice

- **Found by** an independent model tester.
- **Symptom:** `experiment_count` was 6, and `experiments` printed 3.
- **Cause:** The discarded searches were added to the counts.
- **Fix:** The counts are those of the last search, and a notice gives the discarded work.
- **Test:** `ProvisionalCampaignTest.workOfRestartedSearchesIsReportedApartFromTheCounts`.
- **Cost:** None.
