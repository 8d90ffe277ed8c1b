# A failure in late work was resolved on unchanged services

- **Found by** an independent model tester.
- **Symptom:** The rerun passed, and `replay` then failed.
- **Cause:** The rerun gave a provisional answer after the only wait for late work.
- **Fix:** An answer includes its late work. Reruns are also confirmed as the answers of a search are, and repeat if that invalidates them.
- **Test:** `ProvisionalCampaignTest.rerunsOfEarlierFindingsRepeatUntilTheirAnswersAreFinal`.
- **Cost:** One more `late_window_ms` on a night with reruns.
