# A snapshot stopped a follower with a slow disk

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** its log writer failed with "File log_inprogress_N to be rolled does not exist", and with a second coordinator down there was no leader.
- **Cause:** Ratis 3.3.0 drops its write queue at a snapshot, with the tasks that roll a segment.
- **Fix:** the last chunk of a snapshot waits until the queue is empty. That replaces the failing of dropped replies, and the restart that followed it.
- **Test:** `AppendBarrierTest.aSnapshotWaitsForTheQueuedWrites`.
- **Cost:** a follower first syncs entries that the snapshot supersedes.
