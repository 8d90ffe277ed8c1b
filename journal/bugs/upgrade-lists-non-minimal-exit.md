# An upgrade from 0.6.0 listed an exit that is not minimal

- **Found by:** an independent model tester of [the fix that keeps every published exit](upgrade-swaps-exit-finding.md).
- **Symptom:** After a clean upgrade, `status` listed a superset whose subset was still running. A cancellation made that final.
- **Cause:** A snapshot of 0.6.0 does not say which exit a repeat confirmed, so one repeat confirmed them all.
- **Fix:** `UnnamedRepeats` uses what the snapshot does say. A repeat belongs to one exit, which was counted before it, and each minimal exit of a complete size has used one. Another exit is listed only if a
  repeat is left for it. Every step errs toward listing, so no published finding is dropped.
- **Rejected:** Keeping only exits of at most `complete_up_to` + 1 faults loses a finding that was published before a smaller size was complete.
- **Test:** `UpgradedFindingsTest.anExitThatNoRepeatIsLeftForIsNotListedFromASnapshotOfFormat6` and `UnnamedRepeatsTest`. The tester's script on 0.6.0 gives the right result.

## What stays

Two exits above the complete size can precede one repeat. The snapshot then has equal experiments and judgements whichever of them was confirmed; only the task ids differ, and only the old search can
[resolve those](../inherited-findings.md#failed-attempts-before-format-7). Any rule therefore drops a published finding in one case, or lists an unconfirmed one in the other. Both are listed: each has failed in
three fresh processes, and the new search removes one that is not minimal. `UpgradedFindingsTest.anUnconfirmedExitIsNeverListedFromASnapshotOfFormat6` is the expected failure.
