# An upgrade changed ended campaigns if the last snapshot had failed

- **Found by:** an independent model tester.
- **How it showed:** after `cluster down` on a full disk and an upgrade, a cancelled campaign had no findings and no complete size.
- **Cause:** only a snapshot held what a search had derived.
- **Fix:** the log alone gives the status; see [end-records.md](../end-records.md).
- **Test:** `EndRecordTest.aCancellationIsAcknowledgedOnlyOnceAnotherSearchVersionCanReplayIt`, and campaign 1 of `StoredCoordinatorIT`.
- **Cost:** as for end records.
