# A call got the retries of a route that it does not match

- **Found by:** an independent model tester.
- **Symptom:** `POST /accounts` matched the prefix `/accounts/`.
- **Cause:** Routes were compared with the names of endpoints, and only the label `app` was read.
- **Fix:** They are matched against the traced paths, methods and pod labels, with the answers yes, no and maybe.
- **Test:** `ConfigPrecedenceTest.aCallGetsTheRetriesOfAnIstioRouteOnlyIfItsRequestsMatch`.
