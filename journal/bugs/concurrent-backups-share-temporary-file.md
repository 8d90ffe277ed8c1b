# Two backups shared a temporary file

- **Found by:** an independent model tester.
- **Symptom:** The first reported success with an empty file.
- **Cause:** `SyncedFiles.writeFile` truncated and reused `FILE.tmp`.
- **Fix:** Each write creates its temporary file exclusively. A backup does not replace a file that appeared meanwhile.
- **Test:** `SyncedFilesTest`.
- **Cost:** The file of a killed write stays until the holder of the directory deletes it.
