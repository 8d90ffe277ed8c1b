# `show` and `compare` printed PASS while a rerun failed

- **Found by:** an independent model tester.
- **Symptom:** `run` had printed STILL FAILING.
- **Cause:** They printed the verdict of the search alone.
- **Fix:** They share the line of `run`.
- **Test:** `EarlierFindingsTest.findingThatStillFailsFailsTheBuildUnlessItIsAccepted`.
- **Cost:** None.
