# A Python target's own SQLite database restarted each resume

Found by an independent model tester.

**How it showed.** Only runs with faults wrote `events.db`. Each resume said that it had changed, and started the search again. 0.3.0 resumed.

**Cause.** The library [reported SQLite databases](data-file-outside-the-build.md). One that exists, and that the first run does not write, was pinned as an input.
A new database in WAL mode shows it too, through its `-wal` file.

**Fix.** ldfi cannot see who has written the file, so read files are no longer pinned. The `version` that the user declares must cover a database that is an input.

**Test.** `ChangingTargetTest.aCampaignResumesOverAnExistingDatabaseThatRunsWithFaultsWrite`.
