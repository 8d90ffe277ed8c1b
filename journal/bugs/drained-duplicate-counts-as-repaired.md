# A violation that vanished within the window passed

- **Found by:** an independent model tester.
- **Symptom:** The check saw a mail twice in a queue, and passed once both had been sent. 0.3.0 had the finding.
- **Cause:** The first fix of [late-repair-without-call](late-repair-without-call.md) accepted every check that began to pass.
- **Fix:** A correct and a defective system can give the same calls and the same exit codes of the check, so no verdict is possible. It is a coverage gap, unless a
  resend came first, or runs without faults have a similar delay.
- **Test:** `PassEvidenceIT.aCheckThatBeginsToPassWithoutACallIsNoFindingAndNeedsASettleTimeForAPass`.
- **Cost:** Such a system is `incomplete`, where 0.3.0 had the finding.
