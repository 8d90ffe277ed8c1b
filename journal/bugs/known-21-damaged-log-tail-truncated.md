# A damaged end of the embedded log was truncated

- **Found by** an independent model tester.
- **Symptom:** Zeros in the last 4,096 bytes silently removed 8 of 40 experiments.
- **Cause:** Invalid bytes without a later header were taken for one torn write. Nothing outside the damaged range said how far the log was synced.
- **Fix:** `state/log.synced` holds the synced offset. It is written after each sync, and synced at the close. Damage or a cut below it gives exit code 2.
- **Test:** `LogFileTest.syncedRecordsThatAreZeroedOrCutUpToTheEndAreReported`.
- **Cost:** One unsynced write of 12 bytes for each commit. After a power loss the mark may lag, and a log of an earlier release has none until its next append.
