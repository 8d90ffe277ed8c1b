# The scrubber reported an intact log as damaged

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** "lacks acknowledged entries" and a restart of Raft, with frequent segment rolls.
- **Cause:** a segment that Ratis renamed after the listing was read as empty, in three passes in a row.
- **Fix:** a failed pass counts only if the names of the files were the same before and after it.
- **Test:** `LogStoreTest.aSegmentThatIsClosedDuringAVerificationIsNoDamage`.
