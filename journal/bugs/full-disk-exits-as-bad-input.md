# A full disk gave exit code 2

- **Found by** an independent model tester.
- **Symptom:** It did so if the disk filled at an output file.
- **Cause:** `AtomicFiles` and the writer turned each `IOException` into an input error.
- **Fix:** They throw `UncheckedIOException`, which is exit code 4.
- **Test:** `OutputDirectoryTest.unwritableReportIsNoInputErrorAndLeavesNoReportOfTheEarlierResult`.
- **Cost:** An output directory that cannot be created also gives 4.
