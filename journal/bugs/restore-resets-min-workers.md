# A restore of the cluster's own old backup reset `min_workers`

- **Found by:** an independent model tester of [the fix for other clusters' backups](restore-ignores-min-workers.md), which had caused it.
- **Symptom:** `min_workers` went from 5 to 1, and a retired worker gave a PASS.
- **Cause:** A backup before 0.7.0 names no cluster. If no local log was related to it, it counted as foreign.
- **Fix:** Such a backup keeps its retirements, and the larger of two values applies: its own, and the configured one.
- **Failed:** A second tester got a `min_workers` that the remaining workers could not meet, so each retirement was subtracted. A third then got a PASS with two of three workers dead, because another cluster's retirements counted too.
  That was worse, and is undone.
- **Second fix:** The leader's first entry names the configured workers. A retirement lowers the configured value only if it is of one of them, and too few of them remain. Two clusters often share the default names,
  so that applies only if the cluster directory had held a log before the restore. A new cluster, or workers with other names, keep the larger value.
- **Test:** `MembershipTest.aRestoreOfAnAmbiguousBackupKeepsItsRetirementsAndTheLargerMinWorkers` and `onlyTheRetirementOfAConfiguredWorkerThatIsNeededLowersMinWorkersInAnAmbiguousRestore`.
- **Cost:** After such a restore into a new cluster directory, or with workers of other names, a cluster may need `set-min-workers` before it issues a verdict; `status` says so.
