# A campaign ended as `nondeterministic` at its second upgrade

- **Found by:** an independent model tester.
- **Symptom:** A mesh campaign that 0.3.0 had started and 0.6.0 had resumed could not be resumed, and lost its later results.
- **Cause:** A result of the second version was compared by reason and digest with one of the first, which had worded the reason differently.
- **Fix:** Only the outcome must equal that of an experiment which the history has inherited.
- **Test:** `UpgradedFindingsTest.theRunsOfTwoEarlierVersionsNeedOnlyEqualOutcomes`.
