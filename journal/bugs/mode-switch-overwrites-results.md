# An embedded run overwrote the result of a cluster run

- **Found by** an independent model tester.
- **Symptom:** 150 experiments and 4 findings were replaced by 2 and none.
- **Cause:** `writeResult` replaced any stored result, whichever log the new one came from.
- **Fix:** A stored result moves to `earlier-N` unless the new one continues it. The new one is staged first, so a failed export changes nothing.
- **Test:** `OutputDirectoryTest.resultOfAnotherLogMovesAside`, `OutputDirectoryTest.failedExportKeepsTheStoredResult`.
- **Cost:** Both results are on disk during an export.
