# An accepted excess of one counter hid that of another

- **Found by:** an independent model tester.
- **Symptom:** A new double charge gave exit code 0.
- **Cause:** A mesh's client stopped at the first failed check.
- **Fix:** It checks the remaining maxima, as after a failed entry. Those tests stay out of the evidence digest.
- **Test:** `AcceptanceScopeTest.acceptedExcessOfOneCounterDoesNotCoverThatOfAnother`.
- **Cost:** Failing runs have more tests. Later minima are skipped. `--evidence plain` still names one counter: the inferred search runs every path of the check, and twelve maxima would reach its limit.
