# An accepted excess of one counter hid the broken bound of another

- **Found by:** an independent model tester.
- **Symptom:** A new double charge, or a lost one, gave exit code 0.
- **Cause:** A mesh's client stopped at the first failed check.
- **Fix:** It checks the remaining bounds. Those tests stay out of the evidence digest. With `--evidence plain` they have no spans, because the inferred search runs every path of the check, and twelve maxima would reach its limit. The `reason` names the counters instead, and the model finds all bounds on the passing path of its check.
- **Test:** The `acceptedExcess...` tests of `AcceptanceScopeTest`.
- **Cost:** Failing runs have more tests.
