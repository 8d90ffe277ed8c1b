# After an interrupt, a new build got the old build's PASS

Found by an independent model tester.

**How it showed.** The search had ended in the log, and `result.json` was not yet written.

**Cause.** The `build_id` was compared only with `result.json`.

**Fix.** `BuildPin` stores the version beside the log, for commands and services alike.

**Test.** `TargetCommandTest.interruptedCampaignDoesNotResumeOnAnotherVersion` and
`DeploymentIT.aCampaignWithoutItsResultStartsAgainOnAnotherBuild`.

**Cost.** None.
