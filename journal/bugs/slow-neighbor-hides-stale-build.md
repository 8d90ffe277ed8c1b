# Another campaign's first experiment hid a stale build

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** `no-bug` after 11 s in place of `mixed-versions`. The fault test `leave_stale_build_on_one_worker` had failed in the same way on seed 3.
- **Cause:** a campaign without a measured experiment assumed 100 ms, and one overdue lease of any campaign ended the wait.
- **Fix:** the wait ends only after minutes, and only if every lease that blocks the check is overdue; see [version-checks.md](../version-checks.md).
- **Test:** `BuildCheckTest.theFirstExperimentOfAnotherCampaignDoesNotHideAStaleBuild` and `aSlowWorkerDoesNotHideItsStaleBuild`.
- **Cost:** without `--target-version`, a worker that hangs delays the verdict by 5 minutes, not by 11 s.
