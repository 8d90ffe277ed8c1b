# A resume with many finished parts overran `--max-duration`

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** 69 to 87 s for a budget of 60 s, with 999 finished parts.
- **Cause:** Their reports were written after the search had used the budget.
- **Fix:** The driver writes one between two polls. The replay of an embedded log still has no deadline.
- **Test:** `CampaignDriverTest.finishedPartsGetTheirReportsWhileTheOthersRun`.

**The reports were still slow.** With a budget of 60 s it then took 62 s once, and 72 s under heavy load. Stack samples showed most of that time in opening and syncing six files for each part, all with
unchanged content. Such a file now only gets a new modification time (`CampaignDriverTest.unchangedReportOfAFinishedPartIsNotReplaced`). On three cores of a busy machine, with a budget of 30 s, the command took 45 s before and 34 to 37 s after.

**Tried and removed:** ending the search earlier by the mean time of a report times the pending ones. That mean is taken while the search competes for the cores, so a budget of 60 s ended after 30 s, and one of 30 s still took 34 s.

With a budget of 60 s, beside a running test suite, it took 53 s.

**What stays.** The replay of the embedded log took 8 s, and each finished part's report is still computed. A budget below their sum is overrun.
