# A VirtualService applied to another host of the same pods

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** A route for `bank-internal` gave its retries to the calls of `bank`, and the reverse.
- **Cause:** Rules were found by the traced service, and their exact hosts were never compared.
- **Fix:** A route does not apply to a call of another known Service, and may apply to an unknown name. A DestinationRule is unchanged, since its host is that of the route's destination.
- **Test:** `TrafficSelectionTest.aRouteAppliesOnlyToItsHost`.

**A regression,** found by an independent model tester: a logical `peer.service` was taken for an unknown host. The request's own host now decides (`theHostOfTheRequestSelectsTheRouteWhateverItsPeerService`).
