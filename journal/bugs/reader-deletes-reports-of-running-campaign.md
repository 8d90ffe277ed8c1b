# `fault-sets` deleted the reports of an interrupted cluster run

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** After `report`, a command that reads one part removed the top `result.json` and the reports.
- **Cause:** It fetched the newer results of the running campaign, which outdates the reports, and wrote none.
- **Fix:** Such a command writes the reports again if the directory had them.
- **Test:** The first test of `ClusterPartsIT`.
