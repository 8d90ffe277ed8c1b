# A restart moved the files of the user

- **Found by** an independent model tester.
- **Symptom:** `--accepted DIR/accepted.yaml` ended with exit code 2 after the whole search.
- **Cause:** Every entry of the directory moved, and the file was read again for the reports.
- **Fix:** Only the files that ldfi writes move, and the accepted findings are read once.
- **Test:** `OutputDirectoryTest.restartMovesOnlyTheFilesThatLdfiWrote`.
- **Cost:** An edit of the file during a run takes effect at the next `report`.
