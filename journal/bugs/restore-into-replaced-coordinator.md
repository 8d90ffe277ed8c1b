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

**No offline restore can fix it.** Take two histories in which every node is stopped, and the command runs on a machine with the same bytes. In the first that coordinator was stopped first, and still votes. In the second a standby has
replaced it since. The command exits alike in both, so success is right in both only if the cluster applies the backup in the second. But the voters must start without a replaced node, since it may be lost for good, and they cannot tell a lost one from one that starts later.
So they may acknowledge new entries before they learn of the backup, and applying it would then lose those. Hence the command either reports a false success in the second history, or no success in the first. It does the latter.
A restore through a running majority would know, but is another command, and a cluster that needs a restore often has no majority.

| option | why not |
| --- | --- |
| Refuse | All nodes are stopped, so the command reads the same bytes as on a voter that was stopped first. It would refuse every restore on separate machines with a standby. |
| Let the voters copy the backup | They would have to wait for the replaced node at every start, although it was replaced because it may be lost. |
| Compare the disk's age with `--replace-after` | A cluster that needs a restore has usually been down for longer. |
| Wait until the cluster has applied the backup | A script that starts the nodes after the command would hang. |
