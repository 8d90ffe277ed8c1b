# Emptied coordinators started a second log

- **Found by:** an independent model tester.
- **Symptom:** After standbys had replaced them, the emptied first voters started an empty log, and `wait` printed the verdict of another
  campaign.
- **Cause:** An emptied node is in generation 0 again, and `RejoinRule` asked only the voters of that generation.
- **Fix:** Without a majority of logs, creation, restore and recovery need an answer from every non-voter. Creation also needs that no node
  knows of an earlier log (`run/log-created`, a superseded log, a later generation). `recover` is the explicit way to an empty log.
- **Test:** `EmptyDisksIT`, `RepairSimulationTest`.
- **Cost:** A new cluster starts only when its standbys run.
- **Notes:** Storing the voters on an empty disk would not help: a replacement machine has never seen them. A marker alone fails for the
  same reason, and in a read-only cluster directory.
