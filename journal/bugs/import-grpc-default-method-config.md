# A gRPC call got no config, or the wrong one

- **Found by:** an independent model tester.
- **Symptom:** `name: [{}]` applied to nothing, and of two configs the one with more attempts won.
- **Cause:** Names were compared as prefixes of endpoints, and configs were applied one after another.
- **Fix:** The method, the service and the default are looked up in that order. Configs are alternatives.
- **Test:** `ConfigPrecedenceTest.theMostSpecificGrpcMethodConfigApplies`, `ofTwoGrpcConfigsTheCallerHasItsOwnOrTheLessTolerant`.
