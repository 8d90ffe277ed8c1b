# A misspelt counter in the final check of a Python target passed

Found by an independent model tester.

**How it showed.** The bank incremented `charges`, the check read `chargs`, and a double charge passed.

**Cause.** The gap `unused-counter` needs `asserted_counters` and `incremented_counters`, which `ldfi_plain.py` did not send.

**Fix.** It sends both. A counter that a handler tests, such as a retry budget, is left out unless it is asserted too. Otherwise a correct assertion that no refund is made would
open the gap beside any budget.

**Test.** `TargetEvidenceTest.misspeltCounterOfTheFinalCheckLeavesNoVerdict`.
