# Removing a call from real services leaves the next night without a verdict

- **Found by:** the test of `obsolete-request-fails-every-night`.
- **Symptom:** With `--baseline`, a correct system ends as `flaky`: a fault "did not fire, since no run made its call".
- **Cause:** The warm start runs the baseline's sets, and a fault that never fires is no pass. The rerun of a finding outside the scope has no answer for the same reason.
- **Fix:** Real services always start cold, so their earlier failing sets no longer run first. A rerun that misses its faults is [followed by a search](rerun-misses-moved-defect.md).
- **Test:** `EntryServicesIT.findingWhoseCallWasRemovedIsResolved` and `rerunWhoseCallWasRemovedFailsNoBuild`.
