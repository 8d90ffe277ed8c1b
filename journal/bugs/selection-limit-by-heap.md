# A limit on `--confirm N` by the heap ended coordinators and hid an embedded run's findings

- **Found by:** two model testers of the change that [replaced the fixed limit](new-limits-refuse-finished-campaigns.md).
- **Symptom:** With a heap of 260 MiB, a selection of 262,149 sets ended the coordinator, and disabled it again after a restart. Over the limit, an embedded `run` and `report` both exited with 4, without the confirmed findings.
- **Cause:** One selection could take the whole heap, so the error came later and on another thread. And the limit threw `OutOfMemoryError`, which the embedded mode passes on, also when `report` replays the log.
- **Fix:** The change is undone. More than 200,000 sets end the campaign with `limit-exceeded` at the same entry on every replica, which keeps its findings and `complete_up_to`.
- **Not built:** A smaller fraction of the heap would differ between processes, so `report` would still fail. A limit that the log records with the campaign would be deterministic, but changes a stored format.
- **Cost:** A larger selection, which 0.6.0 ran if it fitted, needs `--confirm all`.
- **Test:** `EntryCostTest.aSelectionThatIsTooLargeEndsItsCampaignWithItsResults`.
