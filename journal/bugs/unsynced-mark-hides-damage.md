# After a power loss, damage to the only copy of a result looked like a torn write

- **Found by:** the project's own list of limits.
- **Symptom:** It did not show in a run. The embedded log and a cluster of one would drop acknowledged entries without a message.
- **Cause:** The mark up to which the log is valid was synced later than the acknowledgement.
- **Fix:** Both sync it first, so such damage is reported. Larger clusters have other copies, and still sync it once a second.
- **Test:** `LogFileTest.theMarkIsSyncedAfterTheRecordAndBeforeAnAppendReturns` and `CommitMarkTest`. No power was cut.
- **Cost:** A second sync for each commit. With syncs of 0.3 ms, 237,000 embedded experiments took 55.5 to 59.3 s, against 54.7 to 56.7 s before, in three alternating runs. A cluster of one was not timed.
