# A resumed run that lost its cluster dropped its findings

- **Found by** an independent model tester.
- **Symptom:** It exited with 3 after it had shown 4 findings.
- **Cause:** `OutageResult` ignored the last status if the directory had a result.
- **Fix:** A run that saw a status writes it. The earlier export moves to `earlier-N`, since new findings beside old experiments would mix two states.
- **Test:** `OutputDirectoryTest.outageAfterAResumeKeepsTheFindingsThatWereSeen`.
- **Cost:** None.
