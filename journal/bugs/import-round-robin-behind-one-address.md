# gRPC's `round_robin` got failover behind one address

- **Found by:** an independent model tester of 0.7.0, from reading.
- **Symptom:** A callee with an ordinary Service got `failover: true`, although the client sees one address and keeps one connection.
- **Cause:** The policy was read without the Service.
- **Fix:** Unless the Service is headless or absent, the call has no failover, and that is listed.
- **Test:** `TrafficSelectionTest.grpcBalancesOnlyOverTheAddressesOfAHeadlessService`.
