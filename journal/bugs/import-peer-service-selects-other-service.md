# `peer.service` selected a Service that the call does not address

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** A call to `bank-lb` or `bank-primary` with `peer.service: bank` got the replicas and the failover of the Service `bank`, and passed falsely.
- **Cause:** A call had two sets of hosts, and only one comparison used the requested ones. Services, ports, Istio's rules and Envoy's virtual hosts were selected by the logical name.
- **Fix:** A call has one set, the requested hosts. An untraced callee that `peer.service` names gets the Service and the DestinationRule of its host.
- **Limit:** If a span has only an IP address, `peer.service` still stands for the host.
- **Test:** `RequestedHostTest`.
