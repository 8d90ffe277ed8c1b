# A restore behind a partition discarded later entries

- **Found by** a model developer, from reading the rejoin rule.
- **Symptom:** `cluster restore` took unreachable coordinators for stopped. If they stopped before the restored one started, the backup replaced what they had acknowledged meanwhile.
- **Cause:** a pending backup superseded every log, also entries that did not exist at the restore.
- **Fix:** the pending epoch records the epochs and the last entry of the logs on its machine. If a voter has more, the cluster waits for `cluster recover`, or for
  the deletion of the backup. This replaces the list of the nodes that were absent from a recovery.
- **Tests:** `RestoreGuardsIT.onlyTheOperatorDiscardsWhatWasAcknowledgedAfterARestore`, `RejoinRuleTest`, `RepairSimulationTest.restoreBehindAPartitionDiscardsNoLaterEntry`.
- **Cost:** without a clock, a disk that lagged or was empty looks like one that was cut off. On separate machines, a restore on such a disk needs `recover --accept-data-loss`.
- **Checked:** without the rule, the simulation loses entries at seeds 61 and 233. The fault scenario `restore_backup` needs no `recover`, since one machine holds all its logs.
