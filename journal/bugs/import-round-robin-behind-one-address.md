# gRPC's `round_robin` got failover behind one address

- **Found by:** an independent model tester of 0.7.0, from reading.
- **Symptom:** A callee with an ordinary Service got `failover: true`, although the client sees one address and keeps one connection.
- **Cause:** The policy was read without the Service.
- **Fix:** Unless the Service is headless or absent, the call has no failover, and that is listed.
- **Test:** `TrafficSelectionTest.grpcBalancesOnlyOverTheAddressesOfAHeadlessService`.

**With a sidecar.** A tester reported that this fix removed the failover that a VirtualService gives. Four routes were imported before and after it.
The default retries and `retryOn: connect-failure,unavailable` keep `failover: true`. `attempts: 0` and `retryOn: unavailable` lose it.
That stays: there the sidecar does not retry a failed connection, and it balances the client's retry as a new request, which may reach the same pod.
