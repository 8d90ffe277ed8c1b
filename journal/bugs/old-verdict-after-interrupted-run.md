# An interrupted `run --cluster` repeated the old build's verdict

Found by an independent model tester.

**How it showed.** The campaign finished without its client. After a deployment, the repeated command exported its PASS.

**Cause.** The refusal of a finished campaign looked at `result.json`, which the interrupted client never wrote.

**Fix.** `ClusterConnection.checkResumable` asks the cluster, for `run` and for `submit --resume`. The message names `export`.

**Test.** `ClusterBuildsIT.theVerdictOfACampaignThatFinishedWithoutItsClientIsNotRepeated`.

**Cost.** One more call before a submission.
