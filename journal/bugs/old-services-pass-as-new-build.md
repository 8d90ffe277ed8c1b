# Runs of the old services were counted for the new `--target-version`

Found by an independent model tester.

**How it showed.** A campaign for v2 was submitted just before the deployment, and passed on the injection points of v1.

**Cause.** The new id was attached to evidence from processes and baselines of the old build.

**Fix.** A factory has one `build_id`. Another one fails its answers, and the worker starts the services anew. If the id changes during the
first start, they start again.

**Test.** `DeploymentIT.processesThatStartedBeforeADeploymentDoNotPassForTheNewBuild`.

**Cost.** One more start if `start` itself builds what the id names.

**What failed.** Reading the id only once the services were ready left the reproduction open: its deployment fell between the start and that
read.
