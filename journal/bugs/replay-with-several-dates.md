# A finding did not replay if several calls differed only in a date

- **Found by** an independent model tester.
- **Symptom:** On a later day its fault did not fire.
- **Cause:** Several calls were equally similar to the stored name, and a tie gave no alias.
- **Fix:** Each candidate is tried, up to 32. A failure counts; if all pass, the fault has not fired.
- **Test:** `CallNamesIT.aFindingReplaysIfSeveralCallsDifferOnlyInAChangedValue` and `twoFaultsWithChangedValuesMeetTwoCalls`.
- **Cost:** One experiment for each candidate. The failure may be that of a sibling of the original call.
