# A correct system gets no verdict if its late work makes no call (open)

- **Found by:** an independent model tester.
- **Symptom:** The outbox was written 0.5 s after the check, which gave a finding.
- **Cause:** Only checks that had passed were repeated.
- **Fix:** A failed check is repeated for the window, and is no finding if it then passes five times in a row. It is no pass either. The verdict is `incomplete` and names
  `settle_ms`, with which the system passes. [No rule can do better](../evidence-for-a-pass.md#a-check-that-begins-to-pass).
- **Tried and undone:** Accepting every such check passed [a drained duplicate](drained-duplicate-counts-as-repaired.md). Accepting one that fails with the same reason for an unused run id
  passed this system, but an independent model tester then got a PASS for a duplicate seat hold that expires, under the check "exactly one seat".
- **Test:** `PassEvidenceIT.aCheckThatBeginsToPassWithoutACallIsNoFindingAndNeedsASettleTimeForAPass`, and the expected failure `aCheckThatAwaitedTheEffectOfItsRequestLeavesNoGap`.
- **Cost:** One window for each set that fails its check.
