# A call got the DestinationRule of another Service of the same pods

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** A call to a Service with `consistentHash` failed over, because an older rule for the other Service replaced its own. The reverse gave a false finding.
- **Cause:** DestinationRules were selected by the traced service, and the older of two rules won whatever their hosts.
- **Fix:** The host of the route's destination is compared as that of a VirtualService is, and age decides only between rules for one host. A first version also used the host to decide whether the caller has a sidecar, and lost Istio's default retries (`ConfigPrecedenceTest`). A rule for any host of the callee still shows a sidecar.
- **Test:** `RequestedHostTest.theHostOfTheDestinationSelectsTheDestinationRule`, which failed before the fix.
