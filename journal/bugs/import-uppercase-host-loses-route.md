# A host in upper case lost its route

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** A call to `http://BANK/pay` did not get the retries of the route for `bank`. A gRPC call to `BANK-LB` got the failover of another Service.
- **Cause:** Host names were compared with their case, which DNS and Envoy ignore.
- **Fix:** The hosts of a call are in lower case, and those of routes are compared without their case. The names in a mesh keep their case.
- **Test:** `RequestedHostTest`.
