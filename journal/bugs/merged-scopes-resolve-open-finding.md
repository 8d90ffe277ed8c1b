# A finding of two scopes was resolved when one set passed

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** A scope that options define reported `resolved` and PASS, although the finding's set in the baseline's other scope still failed.
- **Cause:** The open findings of the scopes were merged by id, and only the first record stayed.
- **Fix:** A change carries the records of the other scopes in the optional key `other_scopes`. Each runs again, and the first that stays open gives the status.
- **Test:** `PartChainTest.findingOfTwoScopesStaysOpenUntilBothSetsPass`.
