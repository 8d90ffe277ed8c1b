# A rerun gave a finding after one run

- **Found by:** an independent model tester.
- **Symptom:** One transient failure became a `new` finding, and a request that failed without faults was blamed on the old set.
- **Cause:** Only a failure without an answer was repeated, and compared with a run without faults.
- **Fix:** Every failure is, except on real services, which do both themselves. A request that fails without faults gives [no finding](obsolete-request-fails-every-night.md).
- **Test:** `EarlierFindingsTest.rerunThatFailsOnlyOnceGivesNoFinding` and `requestThatFailsWithoutFaultsFailsTheBuildUntilItIsDeclaredObsolete`.
- **Cost:** A failed rerun takes three runs.
