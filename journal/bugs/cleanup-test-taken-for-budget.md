# A counter test in cleanup code was taken for a retry budget

Found by an independent model tester.

**How it showed.** A handler released a lock after any failed call. All its required calls got one id, so an acceptance hid a new one. 0.3.0 was right.

**Cause.** The fix of [another bug](finding-id-changes-with-chosen-search.md) took any true test after the last attempt for a budget.

**Fix.** That rule is deleted. Requiring an addition between two attempts was rejected, since a counter of errors has those too.

**Test.** `DistinctDefectsTest.requiredCallsBeforeOneTrueCounterTestAreTwoFindings`.

**Cost.** A spent budget again has another id in the whole-run search. A baseline matches the two.
