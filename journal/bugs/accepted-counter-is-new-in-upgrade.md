# An accepted counter finding was new after an upgrade, without a remedy

Found by an independent model tester.

**How it showed.** One fault set broke several counters. Its accepted finding of 0.3.0 failed the next night. For further exceeded maxima, the report named no
entry to renew.

**Cause.** 0.3.0 reported only the first counter, so nobody has accepted the others, and the failed build is
[intended](accepted-counter-hides-second-counter.md). But `AcceptanceTable` looked for entries to renew before it dropped the id of the first counter.

**Fix.** It now looks afterwards.

**Test.** `AcceptanceScopeTest.entryForTheFirstOfTwoExceededCountersIsNamedForRenewal`.

**Cost.** One renewal for each such finding.
