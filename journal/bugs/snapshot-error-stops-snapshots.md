# An `Error` stopped all later snapshots

- **Found by:** an independent model tester, by reading the source.
- **Symptom:** The future of the snapshot never completed, so no later one started.
- **Cause:** `SnapshotWriter` caught only exceptions.
- **Fix:** An `Error` fails the future too.
- **Test:** `BackgroundFailureTest`.
- **Cost:** None.
