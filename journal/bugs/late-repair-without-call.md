# A correct system got a finding if its late work made no call

- **Found by:** an independent model tester.
- **Symptom:** The outbox was written 0.5 s after the check.
- **Cause:** Only checks that had passed were repeated.
- **Fix:** A failed check is repeated for the window, and is no finding if it then passes five times in a row. It is no pass either, as
  [drained-duplicate-counts-as-repaired](drained-duplicate-counts-as-repaired.md) shows. The verdict is `incomplete` and names `settle_ms`, with which the system passes.
- **Test:** `PassEvidenceIT.aCheckThatBeginsToPassWithoutACallIsNoFindingAndNeedsASettleTimeForAPass`.
- **Cost:** One window for each set that fails its check.
