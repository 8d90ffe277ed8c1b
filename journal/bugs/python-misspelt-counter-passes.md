# A misspelt counter in the final check of a Python target passed

Found by an independent model tester.

**How it showed.** The bank incremented `charges`, the check read `chargs`, and a double charge passed.

**Cause.** The gap `unused-counter` needs `asserted_counters` and `incremented_counters`, which `ldfi_plain.py` did not send.

**Fix.** It sends both. A counter that a handler tests, such as a retry budget, is left out unless it is asserted too. Otherwise a correct assertion that no refund is made would
open the gap beside any budget.

**Test.** `TargetEvidenceTest.misspeltCounterOfTheFinalCheckLeavesNoVerdict`.

**The first fix was incomplete.** It took the asserted counters from `checked_state`, so a check that declared `charges` and read `chargs` still passed. They are now the
counters that the check reads. It also ignored probes, so a counter that only a probe increments opened the gap on a correct system. A probe's answer now lists its counters
(`TargetEvidenceTest.counterThatOnlyAProbeIncrementsOpensNoGap`).

**That fix failed a correct system.** An independent model tester showed that a short circuit in the check left a counter unread, which then counted as unasserted. The counters of
`checked_state` are asserted again, unless the check reads one outside of it (`TargetEvidenceTest.counterThatAShortCircuitLeavesUnreadOpensNoGap`).
