# A Python target's own SQLite database restarts each resume (open)

Found by an independent model tester.

**How it showed.** Only runs with faults wrote `events.db`. Each resume said that it had changed, and started the search again. 0.3.0 resumed.

**Cause.** The library now [reports SQLite databases](data-file-outside-the-build.md). One that exists, and that the first run does not write, is pinned as an input.
A new database in WAL mode shows it too, through its `-wal` file.

**Fix.** None was tried. ldfi cannot see who has written the file. The pin stays, because without it a changed database gives a false pass; a restart only costs time.

**Test.** `ChangingTargetTest.aCampaignResumesOverAnExistingDatabaseThatRunsWithFaultsWrite` is the expected failure.
