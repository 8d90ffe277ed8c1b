# An outage at the start ended `run`, and the retry hid an earlier run from `report`

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** `run --cluster --max-duration 10m` exited with 3 after 20 s without a leader. After such a retry, `report` no longer fetched the results of the interrupted run from the healed cluster.
- **Cause:** The first call came before the driver's loop. Writing the outage's result deleted `unfinished-run.json`, which names the cluster.
- **Fix:** The first call is repeated until `--max-duration`. A command that has read no status keeps that file.
- **Unchanged:** Without `--max-duration`, `run` still ends after 20 s, as documented. A job that relies on that would otherwise never end on a stopped cluster.
- **Test:** `RunDeadlineTest.firstCallIsRepeatedThroughAnOutageUntilTheSearchMustEnd`, `CampaignDriverTest.retryInAnOutageKeepsTheLocationOfTheInterruptedRun`.
