# An external host got the settings of a local Service

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** A call to `api.example.com` lost its route's retries, because an unrelated Service `api` has a port named `https`.
- **Cause:** 4506f5ad took the first label of any host for the name of a Service.
- **Fix:** Only a host of the form `NAME`, `NAME.NAMESPACE` or `NAME.NAMESPACE.svc` names a Service. An external host of two labels has that form too, and is known by the ServiceEntry or VirtualService that names it, since Istio completes no host that has a dot.
- **Test:** `RequestedHostTest.onlyAHostInTheClusterHasTheServiceOfItsFirstLabel`, which failed before the fix.

**A regression,** found by another model tester: a route that listed `primary.prod` made that Service external, and a crash passed. The test had hidden it, since its routes had been given full hosts.
A host is now external only if its callee has no Service, and no Service or full host has its namespace.
A further tester showed the same for a Service without a namespace, which now counts as being in any (`aServiceWithoutANamespaceIsNotExternal`).
