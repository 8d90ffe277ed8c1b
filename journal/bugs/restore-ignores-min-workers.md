# A new cluster ignored its `min_workers` after a restore

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** a cluster with `--min-workers 4` gave a verdict with one live worker. It also refused its workers whose names the other cluster had retired.
- **Cause:** the backup holds the other cluster's membership, and the configured value applied only to an empty log.
- **Fix:** the epoch of such a restore has a `restore_id`, and the first leader that logs it resets the membership. A marker file for `cluster up` would have missed coordinators that a supervisor starts.
- **Test:** `RestoreIT.aRestoreKeepsMinWorkersOnlyFromABackupOfTheSameCluster` and `MembershipTest`.
