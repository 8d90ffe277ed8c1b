# `report` overwrote the reports of a resumed run

- **Found by** an independent model tester.
- **Symptom:** result.json had 4 findings, and junit.xml no failure.
- **Cause:** `report` and `fault-sets --write-jsonl` wrote without the lock. A run that ended before its reports also left those of the earlier result.
- **Fix:** Both take the lock, and old reports are removed before the result is replaced.
- **Test:** `OutputDirectoryTest.commandsThatWriteAreRefusedBesideARun`, `OutputDirectoryTest.unwritableReportIsNoInputErrorAndLeavesNoReportOfTheEarlierResult`.
- **Cost:** The second of two overlapping commands exits with 2.
