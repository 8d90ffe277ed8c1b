# A rerun that missed its faults resolved a finding

- **Found by** an independent model tester.
- **Symptom:** More replicas moved the routing, and the unchanged defect was `resolved`.
- **Cause:** A search that was complete at that size counted, although it covered other requests.
- **Fix:** Only a rerun that reaches every fault resolves. A first version never resolved a crash on real services, whose refused connections leave no span. There the run without the crash must call the instance (`EntryServicesIT`).
- **Test:** `EarlierFindingsTest.rerunThatMissesItsFaultsResolvesNothingForAnUnsampledRequest`.
- **Cost:** Such a finding stays `unknown` until a campaign covers it.
