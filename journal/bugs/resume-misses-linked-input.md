# A Python target resumed over a new link or a write-ahead log

Found by an independent model tester.

**How it showed.** The resume passed after `ln -s` of an input, or after an update of a SQLite database without a checkpoint. A new campaign found the bug.

**Cause.** `BuildWatch` read only the time of the link's target, and the library did not report the `-wal` file.

**Fix.** The time of the link counts too, and so does a `-wal` file that is not empty.

**Test.** `BuildWatchTest.aNewLinkToAnOldFileIsAnAddedInput` and `thePythonLibraryReportsADatabaseFile`.
