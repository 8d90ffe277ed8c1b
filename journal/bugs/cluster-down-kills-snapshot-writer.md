# `cluster down` killed coordinators that were writing their snapshots

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** exit code 3, with a remedy that could not succeed.
- **Cause:** the command waited 10 s, and the node's own shutdown hook 8 s, whatever the size.
- **Fix:** both timeouts start again while the unfinished snapshot grows, and allow 10 MB/s for its sync.
- **Test:** `LogStoreTest.aShutdownWaitsWhileASnapshotGrowsOrMayBeSyncing`.
