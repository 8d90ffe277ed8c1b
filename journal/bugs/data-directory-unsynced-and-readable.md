# Data directories were unsynced, and readable by every user

- **Found by:** an independent model tester, by reading the source.
- **Symptom:** The parent of a new data directory was not synced. Logs and backups had the default permissions.
- **Cause:** Plain `Files.createDirectories`.
- **Fix:** `SyncedFiles.createDirectories` syncs each parent. Backups have mode 600. New data directories have 700, and each start sets it
  on `log/`, `archive/` and `superseded-TIME/`.
- **Test:** `RestoreGuardsIT.onlyItsOwnerCanReadABackupOrADataDirectory`. The sync has no test: on ext4, power losses did no harm without
  it. `strace` on a restore into three new directories shows a sync of each parent. `ExperimentJournal`, which had the same mistake, is
  [gone](full-disk-gives-false-pass.md).
- **Cost:** Another user who copies backups needs `chmod`.
