# A backup was restored into a replaced coordinator

- **Found by:** an independent model tester.
- **Symptom:** `restore` succeeded, and the cluster ignored the backup without a word.
- **Cause:** The command took the first local name, and the voters from the stale header of that node.
- **Fix:** It takes the latest voters of all local data directories, and those that the backup names if it continues the local log. `status` lists a
  non-voter with a backup as `unused-backup`.
- **Test:** `RestoreGuardsIT.aRestoreSkipsACoordinatorThatDoesNotKnowOfItsReplacement` and `aBackupShowsThatTheOnlyLocalCoordinatorWasReplaced`.
- **Cost:** A backup also holds its epoch and voters.

## A backup from before the replacement (open)

On a machine that holds only the stale disk, the command still exited with 0. It cannot know the effect there, so it now writes the backup and exits with 3
if the cluster has a standby and a voter's log may be elsewhere. A restore on a true voter on separate machines gets that code too, and takes effect as before.
The tests are `RestoreGuardsIT.aRestoreOfAnOlderBackupOnAReplacedCoordinatorReportsNoSuccess` and `aRestoreAfterTheLossOfAMajorityOfTheLocalDisksSucceeds`.

The cluster still ignores that backup. `aRestoreOfAnOlderBackupOnAReplacedCoordinatorIsRefusedOrApplied` and `aRestoreOnTheSeparateMachineOfAVoterReportsSuccess`
are expected to fail. Neither the log nor the backup is lost, and `aSecondRestoreOnAVoterAppliesAnUnusedBackup` runs the runbook's repair.

| option | why not |
| --- | --- |
| Refuse | All nodes are stopped, so the command reads the same bytes as on a voter that was stopped first. It would refuse every restore on separate machines with a standby. |
| Let the voters copy the backup | They would have to wait for the replaced node at every start, although it was replaced because it may be lost. |
| Compare the disk's age with `--replace-after` | A cluster that needs a restore has usually been down for longer. |
| Wait until the cluster has applied the backup | A script that starts the nodes after the command would hang. |
