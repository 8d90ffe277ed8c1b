# A recovery took the old log of a replaced coordinator

- **Found by:** an independent model tester.
- **Symptom:** `recover` named only two empty disks as possible holders, and superseded the intact log of a promoted standby that was down.
- **Cause:** The voters came from the nodes that answered, which knew only generation 0.
- **Fix:** Without a majority of logs, `recover` refuses until every non-voter answers.
- **Test:** `RepairSimulationTest`.
- **Cost:** The operator must start the standbys, with empty disks if need be.
