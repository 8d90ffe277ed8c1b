# The minimality check did not scale to sets of 31 faults

Suspected by an independent model tester, from reading.

**How it showed.** A call with 31 attempts and `--max-faults 33` hung, because the check visited 2^31 subsets. From 32 faults on, the shift wrapped and skipped subsets. No wrong answer was reproduced.

**Cause.** `SubsetStatuses.hasSubset` counted through an `int` mask.

**Fix.** Past 10 faults, it extends each subset only by the faults that its run reaches.

**Test.** `WorkLimitTest.setOfManyFaultsIsMinimalOnlyIfNoSubsetFails`.

**Cost.** Those subsets are not cached. Many independent faults still have exponentially many.
