# A finished campaign passed under a `--target-version` that the services never reported

Found by an independent model tester.

**How it showed.** After a failed deployment, `run` printed the stored PASS.

**Cause.** Only workers compared the expected version, and a stored result needs none.

**Fix.** An embedded `run` compares it after its first run without faults.

**Test.** `DeploymentIT.aFinishedCampaignIsNotRepeatedForAnotherBuild`.

**Cost.** None.
