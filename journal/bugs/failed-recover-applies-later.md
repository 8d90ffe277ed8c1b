# A failed recovery took effect later

- **Found by:** an independent model tester.
- **Symptom:** The source of a recovery had a full disk. Once space was freed, it replaced a log that had a leader.
- **Cause:** The request was kept without a time limit, and the source needed no other node to start the epoch.
- **Fix:** The request is a lease of 10 s, bound to the process and the log that the command saw. The source needs a majority that has left
  Raft. `recover` refuses a full disk.
- **Test:** `RecoveryLeaseTest`, `RepairSimulationTest`; see [repair-protocol.md](../repair-protocol.md).
- **Cost:** `recover` must be repeated if a coordinator restarts during it.
