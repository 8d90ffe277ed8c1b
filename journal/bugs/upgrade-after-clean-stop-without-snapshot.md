# An upgrade changed ended campaigns if the first coordinator had no snapshot

- **Found by:** an independent model tester.
- **How it showed:** a cancelled campaign lost its findings, although two other coordinators had snapshots.
- **Cause:** the upgrade copied the log of the coordinator without a snapshot, and only a snapshot held the findings.
- **Fix:** the status no longer depends on a snapshot; see [end-records.md](../end-records.md).
- **Test:** the `killed` cases of `StoredCoordinatorIT`.
- **Cost:** as for end records.
