# A resume with many finished parts overran `--max-duration`

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** 69 to 87 s for a budget of 60 s, with 999 finished parts.
- **Cause:** Their reports were written after the search had used the budget.
- **Fix:** The driver writes one between two polls. The replay of an embedded log still has no deadline.
- **Test:** `CampaignDriverTest.finishedPartsGetTheirReportsWhileTheOthersRun`.

**Open.** With a budget of 60 s it then took 62 s once, and 72 s under heavy load, against 52 s for the control. The final report and the replay of the embedded log have no deadline; neither
was profiled. `known-issues/limits/resumed-parts-overrun-max-duration` shows it on a busy machine.
