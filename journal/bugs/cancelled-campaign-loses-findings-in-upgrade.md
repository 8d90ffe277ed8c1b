# An upgrade of killed coordinators loses findings of a cancelled campaign

- **Found by** a model developer, while fixing `cancelled-campaign-runs-after-upgrade`.
- **Symptom:** a cluster of 0.3.0 cancelled a campaign with one finding from exits of its target, and 8 experiments. After a kill and the upgrade it had no finding,
  6 experiments, and a notice. A finding of the inferred search gets another id.
- **Cause:** those releases logged a failed attempt with its task id, and without its experiment. The causes of the inferred search come from a model that is not logged.
- **Fix:** such a log is refused; see [upgrade-after-kill-loses-lineage.md](upgrade-after-kill-loses-lineage.md).
- **Tests:** `EndRecordTest.anUpgradeThatLosesTheExitFindingOfACancelledCampaignIsDetected` and `...TheInferredFindingsOfACancelledCampaignIsDetected`.
- **To avoid it:** run `cluster down` with the old release, or resume the campaign after the upgrade.

| option | result |
| --- | --- |
| Apply the old entries to today's search, which then names each task | Built as a prototype, and run on 12 embedded logs: three releases, the whole-run and the guarded search, and exits under one and under two faults. Only the 3 whole-run logs with one fault gave a finding with the acknowledged fault set. In 5 of the 6 guarded logs, most results did not belong to the task with their id. In the other 4 logs every result did, yet the findings differed or were missing, so the log cannot validate such a replay. |
| Read the killed node's `archive/` | Inspected only. It still held the reason of the missing experiments. But its chunks have only numbers, the list that assigns them to campaigns was in memory, and the other coordinators copy only the log. |
| Search again at once | That was `cancelled-campaign-runs-after-upgrade`: it injects faults that the user has stopped. |
| A finding without a fault set | It could not be replayed. |
