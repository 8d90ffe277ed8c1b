# A campaign with many cheap experiments starved every other team

- **Found by:** a model tester of the cluster's limits.
- **Symptom:** Beside 238,000 experiments of 5 ms at priority `low`, a campaign of 29 at priority `high` stayed at its first experiment.
- **Cause:** A worker without a free slot got a cheap experiment only if its leases of *all* campaigns were below its share of *this* campaign's queue. A short queue never qualified, and batches are refilled before a slot
  becomes free. The first experiment ran because its cost was unknown, so it was not batched.
- **Fix:** The share is of the tasks of all campaigns with cheap experiments. The condition is then equal for all of them, and the campaign order decides. Nothing changes for a single campaign.
- **Not built:** Counting only the worker's leases of this campaign would let one worker take a task of each small part into its batch while others are idle.
- **Test:** `TenantShareTest.aFewCheapExperimentsRunBesideAnotherTeamsBatches`.
