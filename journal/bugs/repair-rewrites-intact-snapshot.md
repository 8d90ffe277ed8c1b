# A repair rewrote an intact snapshot

- **Found by:** reading the code, by an independent model tester of 0.6.0.
- **Symptom:** It did not show in a run. A power loss between the new digest and the new snapshot would leave a cluster of one with a damaged log.
- **Cause:** The repair of any damaged file rewrote the latest snapshot under its own name, and its content need not be the same.
- **Fix:** It keeps a snapshot that matches its digest.
- **Test:** `SnapshotWriterTest.aRepairReplacesOnlyADamagedSnapshot`.
