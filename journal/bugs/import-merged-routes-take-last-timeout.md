# A call got the timeout of the last route to its service

- **Found by:** an independent model tester.
- **Symptom:** The route of `/pay` had 1 s, the mesh had 15 s, and a delay of 10 s passed.
- **Cause:** Envoy's `match` was not read, and a merge kept the timeouts of one route.
- **Fix:** Routes are matched against the traced paths. If several remain, each key gets its pessimistic value.
- **Test:** `ConfigPrecedenceTest.anEnvoyRouteIsSelectedByItsMatchAndItsUnreadKeysAreListed`.
