# A call to a pod's address got the Istio routes of its service

- **Found by:** a model's reading of the importer, and then reproduced.
- **Symptom:** A client that takes addresses from a registry, and calls `http://10.1.0.5:8080`, got the five attempts of its callee's VirtualService. Istio gives it none, so the mesh passed faults that the system fails.
- **Cause:** A span's IP address was dropped, and a call without a host matched every route of its callee. Istio's virtual hosts have only a Service's names and cluster addresses (`generateVirtualHostDomains`), and the
  route for all other hosts has no retries (`buildCatchAllVirtualHost`).
- **Fix:** A summary keeps the address. Such a call gets the less tolerant of the values with and without the route, and a notice. The route is certain if the Service declares that address or, if it declares none, several
  instances have answered at the call's only address. A loopback address is that of a local proxy, and stays as it was.
- **What stays:** Traces and manifests may not show that an address is a Service's, as with one traced instance. The mesh is then pessimistic, and says so. The one address of a load balancer is taken for a Service's.
- **Test:** `TrafficSelectionTest.aCallToTheAddressOfAPodGetsNoRoute`, `oneCallToAPodAmongOthersRemovesTheRoute`.
