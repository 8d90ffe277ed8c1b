# A reconstructed campaign on a command could be neither exported nor resumed

- **Found by:** an independent model tester.
- **Symptom:** `export` asked for `submit --resume`, which asked for `export`.
- **Cause:** `submit --resume` shared the refusal with which `run` avoids reporting the verdict of an old build.
- **Fix:** `submit --resume` accepts a finished campaign, as in 0.3.0. Its key names that campaign.
- **Test:** `ClusterBuildsIT.aRepeatedSubmissionWithResumeNamesTheFinishedCampaign`.
- **Cost:** None.
