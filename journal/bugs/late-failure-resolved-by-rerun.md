# A failure in late work was resolved on unchanged services

- **Found by** an independent model tester.
- **Symptom:** The rerun passed, and `replay` then failed.
- **Cause:** The rerun gave a provisional answer after the only wait for late work.
- **Fix:** Reruns have their own wait, and repeat if it invalidates them.
- **Test:** `ProvisionalCampaignTest.rerunsOfEarlierFindingsRepeatUntilTheirAnswersAreFinal`.
- **Cost:** One more `late_window_ms` on a night with reruns.
