# A call got no DestinationRule, or the wrong one

- **Found by:** an independent model tester.
- **Symptom:** A wildcard host applied to nothing, the last of two rules won, and `exportTo` was ignored.
- **Cause:** Rules were kept in a map by host.
- **Fix:** They are ranked as in Istio. Those that remain are alternatives.
- **Test:** `ConfigPrecedenceTest.theMostSpecificAndThenTheOldestDestinationRuleApplies`.
