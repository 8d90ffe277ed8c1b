# An export after a restore overwrote a finished result

- **Found by** an independent model tester.
- **Symptom:** `bugs-found` became `incomplete` with no finding.
- **Cause:** That of mode-switch-overwrites-results, with a campaign that was not newly created.
- **Fix:** The same rule: the finished result moves to `earlier-N`.
- **Test:** `OutputDirectoryTest.resultOfAnOlderCopyOfTheLogMovesTheFinishedOneAside`.
- **Cost:** None.
