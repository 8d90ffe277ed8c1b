# A call got the route of a namesake in another namespace

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** A call to `bank.legacy` got the retries and the failover of `bank.prod`, so an error passed.
- **Cause:** Hosts were compared without their namespaces.
- **Fix:** `ServiceHost` keeps the namespace. A rule for another namespace does not apply if the manifests declare the called Service. Otherwise it may apply, since the traces can be from a copy of the manifests, and the call gets the less tolerant values. A declared Service without a workload in its namespace gets no failover.
- **Test:** `RequestedHostTest.theNamespaceOfTheHostSelectsTheRoute`, which failed before the fix.

**Three regressions,** all false passes, found by another model tester. The first version decided too much from a namespace.

| case | cause | fix |
| --- | --- | --- |
| A route's short destination lost its DestinationRule. | It was resolved in the caller's namespace. | It gets that of its VirtualService. |
| A call through an ExternalName lost its route. | The alias counted as a Service of its own. | The host that it stands for is compared. |
| Traces from `staging` lost the primary's Service of `prod`. | Services of other namespaces were dropped. | They are dropped only if the called one is declared. |

A third tester found that the second version had given up two cases of the first test, and gave an alias the route of any namesake. Both cases are back. A short host excludes the rules of other
namespaces if the caller's has that Service and may have the callee's pods.

The tests are `aNamesakeBesideTheCallerHidesNoRule` and `tracesFromACopyOfTheManifestsKeepTheirService`.
