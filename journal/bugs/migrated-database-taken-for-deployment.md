# A migrated database was taken for a deployment

Found by an independent model tester.

**How it showed.** A `start` command named a SQLite file. The first start migrated it, and runs with faults added rows. `run` ended with exit code 2, where
0.3.0 passed.

**Cause.** A file that changed during the first start was output only if the second start wrote it too. A migration writes once.

**Fix.** A SQLite file that changes during the first start is output. The target still starts again.

**Test.** `BuildWatchTest.aDatabaseThatOnlyTheFirstStartWritesIsOutput`.

**Cost.** A database that was deployed during the first start looks the same, and at first its next deployment went unnoticed. SQLite writes in place, so a
new inode is now a change of the build (`BuildWatchTest.aReplacedDatabaseIsADeploymentUnlessEachStartWritesIt`). A copy over the same inode still equals the target's own write. **Open:** a named file that only runs with
faults write, as this one on the next night, still needs `touch` (`BuildWatchTest.aNamedFileThatOnlyRunsWithFaultsWriteIsOutput`). Its change looks like a
deployment, and leaving out every database would let a changed price list into one verdict.
