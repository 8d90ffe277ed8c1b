# An upgrade of killed coordinators dropped the campaigns after the 100th

- **Found by:** an independent model tester.
- **How it showed:** of 104 ended campaigns, four were unknown after the upgrade, and their ids were used again.
- **Cause:** another search version ignored logged verdicts, so the replayed campaigns kept running, and committed submissions met the limit
  of running campaigns.
- **Fix:** format 4 logs an end record, and the verdicts and stops of earlier formats are applied with reconstructed findings; see
  [end-records.md](../end-records.md).
- **Test:** `EndRecordTest`, and `StoredCoordinatorIT` on data directories that the three releases wrote.
- **Cost:** log format 4. Each export is written to the log once, before its verdict is visible.
- **What failed:** the first reconstruction set the verdict before it counted the findings, which gave `no-bug` with findings. The
  comparison with 100 simulated logs showed it.
