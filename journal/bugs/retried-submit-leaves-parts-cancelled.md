# A retried `submit` left its first parts cancelled

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** After a refusal on a full cluster, the retry exited with 0, and `wait` with 3.
- **Cause:** The client cancelled the accepted parts, and a submission returns an ended campaign unchanged.
- **Fix:** It withdraws them instead, and the next submission of a withdrawn part resumes it.
- **Test:** `CampaignGroupTest.aRetryRunsThePartsThatARefusalHasStopped`.
