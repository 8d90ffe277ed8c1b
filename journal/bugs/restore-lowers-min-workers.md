# Two restores of a cluster's own backup lowered `min_workers`

Found by an independent model tester. Both gave a verdict with at least half of the workers dead.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| The cluster grew from one worker to three after the backup, and the restore brought back `min_workers` 1. | Nothing compared the restored value with `cluster.json`. | A backup holds the value of `cluster.json`. If that has risen since, the larger value applies, as for [an old backup](restore-resets-min-workers.md). | `RestoreIT.aRestoreKeepsAMinWorkersThatClusterJsonHasGainedSinceTheBackup` |
| An elastic cluster's backup of 0.6.0 made two departures permanent. | The restore took the lowered value as the configured one. | It keeps the configured value and the departures apart. | `MembershipTest.theDeparturesInAnAmbiguousBackupLowerMinWorkersOnlyUntilTheirWorkersJoin` |

Always taking the larger value was rejected: it would undo a `set-min-workers` or a `retire` that the backup holds. So a backup from before 0.7.0 that a local log shows to be the cluster's own still restores its value.
A `set-min-workers` after the backup is lost with every other later entry.
