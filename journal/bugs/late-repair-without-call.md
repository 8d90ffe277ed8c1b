# A correct system got a finding, and then no verdict, if its late work made no call

- **Found by:** an independent model tester.
- **Symptom:** The outbox was written 0.5 s after the check.
- **Cause:** Only checks that had passed were repeated.
- **Fix:** A failed check is repeated for the window, and is no finding if it then passes five times in a row. It is a pass if the check gives the same reason for a
  run id that no request has had: that reason reports a missing effect, which no loss of state supplies.
- **Wrong guesses:** Accepting every such check gave [a false pass](drained-duplicate-counts-as-repaired.md). Accepting none left this system `incomplete`.
- **Test:** `PassEvidenceIT.aCheckThatAwaitedTheEffectOfItsRequestLeavesNoGap` and `aCheckThatBeginsToPassWithoutACallIsNoFindingAndNeedsASettleTimeForAPass`.
- **Cost:** One window for each set that fails its check, and one more check for each repair. A check that prints one reason both for a missing effect and for a violation that vanishes is taken to mean the first.
