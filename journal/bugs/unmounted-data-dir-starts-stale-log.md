# An unmounted data directory made the cluster start an old log

- **Found by:** an independent model tester.
- **Symptom:** With old copies in `nodes/`, one `cluster up` before the mount lost acknowledged campaigns, also at later starts.
- **Cause:** A missing recorded directory gave way to an existing default one, and the start then deleted the record.
- **Fix:** The record holds until `--data-dir` names another directory.
- **Test:** `DataDirectoryRecordTest`.
- **Cost:** Returning to the default directory always needs `--data-dir` once.
