# An extra call in the first request hid a leak and a canary

- **Found by** an independent model tester.
- **Symptom:** `PASS` for a pool that each failed call drains, and for a defect in every seventh request, if the first request after a start also loaded settings.
- **Cause:** Such a first request needs a restart in each round of the repeats, so no process served more than about five requests.
- **Fix:** Before such a set passes, as many repeats again run in the later phases without a restart. At first only a pass got them, which left the confirmation of a finding flaky.
- **Test:** `RareCallsIT.aFaultThatFailsOnlyTheRequestsOfACanaryIsAViolation`, with another first request.
- **Cost:** Twice the repeats for the passing sets of such a system, and no further restart.
