# A repeated `cluster up` did not set `min_workers`

- **Found by:** an independent model tester.
- **Symptom:** After an interrupted `up --workers 1`, the cluster stayed degraded.
- **Cause:** The change was sent only if `cluster.json` changed.
- **Fix:** `run/min-workers-pending` is written before `cluster.json`, and deleted when the log has the value.
- **Test:** `LocalNodesIT.aRepeatedUpSetsTheMinWorkersThatAnInterruptedOneDidNotSet`.
- **Cost:** None.
- **Notes:** Comparing with the log would undo `set-min-workers` and `retire` at every `up`.
