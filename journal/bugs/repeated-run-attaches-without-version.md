# A repeated `run` passed a new build of a target without a version

- **Found by:** an independent model tester.
- **Symptom:** `run --cluster` was interrupted. A module that the command imports got a defect, and the worker restarted. The same command then printed PASS from the results of the old code; with another `--output` it found the defect.
- **Cause:** Without a version, only the resume of an ended campaign was refused. One that still ran was followed to its end.
- **Fix:** `run` refuses that too, once an experiment is counted. The message names `wait`, which follows the campaign without a claim about the present build. `submit --key` names a campaign explicitly, and is unchanged.
- **Test:** `ClusterBuildsIT.aRunningCampaignWithoutAVersionDoesNotResume`.
- **Cost:** After an interruption or an outage, such a campaign needs `ldfi wait` and `ldfi report` in place of the same command.
