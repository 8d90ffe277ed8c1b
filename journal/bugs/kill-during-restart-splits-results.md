# A kill during a restart split the old results

- **Found by** an independent model tester.
- **Symptom:** `earlier-1` had result.json without failing-sets.bin.
- **Cause:** The files moved one by one, in listing order, and no run finished the move.
- **Fix:** They gather in a staging directory, the answers first, which is renamed when whole. The next writer finishes an interrupted move.
- **Test:** `OutputDirectoryTest.interruptedRestartIsFinishedByTheNextRun`.
- **Cost:** Two directory syncs for each moved file.
