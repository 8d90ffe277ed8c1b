# Two recoveries left no leader

- **Found by:** an independent model tester.
- **Symptom:** One coordinator ran the first epoch, and another waited for the second for ever.
- **Cause:** A second request replaced the first on some members only.
- **Fix:** A member holds one lease. Commands call the members in the same order, so the first member chooses; the other command exits with
  2.
- **Test:** `RecoveryLeaseTest`, `RepairSimulationTest`; see [repair-protocol.md](../repair-protocol.md).
- **Cost:** None.
