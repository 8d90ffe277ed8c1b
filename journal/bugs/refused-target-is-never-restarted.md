# A campaign stayed stalled after its version had been deployed

Found by an independent model tester.

**How it showed.** `status` went on naming the old version.

**Cause.** The worker reused the process whose answer had been refused.

**Fix.** An answer with another version than `--target-version` closes its process and its factory.

**Test.** `ClusterBuildsIT.aStalledCampaignContinuesOnceItsVersionIsDeployed`.

**Cost.** A worker that is left out starts the target for each retry.
