# A killed recovery left a superseding epoch

- **Found by:** an independent model tester.
- **Symptom:** The source stored the new epoch and died. The others acknowledged a campaign, which its return discarded.
- **Cause:** The epoch was stored before a majority had left the old one.
- **Fix:** Two phases: each member leaves Raft and publishes the id of the recovery, and the source stores the epoch when a majority has.
- **Test:** `RepairSimulationTest`; see [repair-protocol.md](../repair-protocol.md).
- **Cost:** After a killed `recover`, a restarted coordinator waits for up to 10 s more.
