# An upgrade lost the verdict of a campaign that a snapshot held in part

- **Found by:** an independent model tester.
- **Symptom:** A guarded campaign of 0.3.0 ended after a snapshot of its start. After a kill and an upgrade, it ran again with 0 of its 4 findings.
- **Cause:** Its probes could be those of the inferred search, unless its first result showed structured evidence. `ForeignReplay` looked for that result, and
  for format 1, only in the results after the snapshot.
- **Fix:** It reads the whole history, and takes the format from every entry.
- **Test:** `EndRecordTest.aVerdictOfAGuardedSearchWithProbesIsKeptWhereverTheLastSnapshotEnds`.
- **Cost:** None.
