# After a power loss, damage to the only copy of a result looked like a torn write

- **Found by:** the project's own list of limits.
- **Symptom:** It did not show in a run. The embedded log and a cluster of one would drop acknowledged entries without a message.
- **Cause:** The mark up to which the log is valid was synced later than the acknowledgement.
- **Fix:** Both sync it first, so such damage is reported. Larger clusters have other copies, and still sync it once a second.
- **Test:** `LogFileTest.theMarkIsSyncedAfterTheRecordAndBeforeAnAppendReturns` and `CommitMarkTest`. No power was cut.
- **Cost:** A second sync for each commit.
