# An acceptance covered a request that fails without any fault

- **Found by:** an independent model tester.
- **Symptom:** Exit code 0, although nothing could be tested.
- **Cause:** The empty set has the id of its cause.
- **Fix:** Such a finding is accepted only by an id of its own, which the report names. Finding ids stay.
- **Test:** `AcceptanceScopeTest.failureWithoutFaultsNeedsAnEntryOfItsOwn`.
- **Cost:** An entry that was meant for such a finding must be renewed.
