# A restore beside paused coordinators took effect much later

- **Found by:** an independent model tester.
- **Symptom:** `restore` succeeded. The paused coordinators went on, and the next full restart discarded what they had acknowledged.
- **Cause:** No answer counted as stopped, and a pending backup never expired.
- **Fix:** `restore` refuses if a local process of a coordinator exists, or if its port keeps a connection open. A coordinator whose pending
  backup meets an active peer marks it as rejected on disk.
- **Test:** `RestoreGuardsIT`.
- **Cost:** A bypassed backup must be restored again; a restart no longer applies it.
- **Notes:** Coordinators that are cut off from the restoring machine look stopped. If the restored one never meets them while they run, the
  backup supersedes them, as the command announced.
