# Two overlapping `cluster replace` commands emptied a majority

- **Found by:** an independent model tester, by reading the source.
- **Symptom:** Both commands archived a log, and the cluster waited for a recovery.
- **Cause:** Each counted the log that the other was about to remove.
- **Fix:** The command locks `run/replace`. It removes a log only if all coordinators are on this machine, so a local lock is enough.
- **Test:** `EmptyDisksIT.overlappingReplacementsDoNotEmptyAMajority`.
- **Cost:** The second command exits with 2.
