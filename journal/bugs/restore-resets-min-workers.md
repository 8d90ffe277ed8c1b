# A restore of the cluster's own old backup reset `min_workers`

- **Found by:** an independent model tester of [the fix for other clusters' backups](restore-ignores-min-workers.md), which had caused it.
- **Symptom:** `min_workers` went from 5 to 1, and a retired worker gave a PASS.
- **Cause:** A backup before 0.7.0 names no cluster. If no local log was related to it, it counted as foreign.
- **Fix:** Such a backup keeps its retirements, and the larger of two values applies: its own, and the configured one.
- **Failed:** A second tester got a `min_workers` that the remaining workers could not meet, so each retirement was subtracted. A third then got a PASS with two of three workers dead, because another cluster's retirements counted too.
  That was worse, and is undone.
- **Failed again:** The leader's first entry named the configured workers, and only their retirements counted, if the cluster directory had held a log before. A fourth tester started a new cluster once, restored another
  cluster's backup with the same default names, and got a PASS with one of three workers. That rule now applies only to [a backup that is known to be the cluster's own](restore-lowers-min-workers.md).
- **No rule is right for the others.** A cluster whose disks are lost holds the same files whether an old backup is its own, or that of a cluster with the same worker names. The first needs the lower value, and the second must not get it.
  The higher one only delays a verdict. `known-issues/cluster/restore-raises-min-workers` shows that.
- **Test:** `MembershipTest.aRestoreOfAnAmbiguousBackupKeepsItsRetirementsAndTheLargerMinWorkers` and `onlyTheRetirementOfAConfiguredWorkerThatIsNeededLowersMinWorkersInAnAmbiguousRestore`.
- **Cost:** After such a restore a cluster may need `set-min-workers` before it issues a verdict; `status` says so.
