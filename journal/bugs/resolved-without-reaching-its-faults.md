# A rerun that missed its faults resolved a finding

- **Found by** an independent model tester.
- **Symptom:** More replicas moved the routing, and the unchanged defect was `resolved`.
- **Cause:** A search that was complete at that size counted, although it covered other requests.
- **Fix:** Only a rerun that reaches every fault resolves.
- **Test:** `EarlierFindingsTest.rerunThatMissesItsFaultsResolvesNothingForAnUnsampledRequest`.
- **Cost:** Such a finding stays `unknown` until a campaign covers it.
