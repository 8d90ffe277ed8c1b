# A call got the retries of an Envoy route that it does not take

- **Found by:** an independent model tester.
- **Symptom:** Its own route led to a cluster with another name, and had no retries.
- **Cause:** That route was dropped.
- **Fix:** A cluster that names no traced service may lead to the callee if its virtual host does.
- **Test:** `ConfigPrecedenceTest.anEnvoyRouteIsSelectedByItsMatchAndItsUnreadKeysAreListed`.
