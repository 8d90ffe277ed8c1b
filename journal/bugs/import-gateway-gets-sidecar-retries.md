# An ingress gateway got the default retries of a sidecar

- **Found by:** an independent model tester.
- **Symptom:** Its VirtualService disabled them, and a crash passed.
- **Cause:** Each traced proxy of Istio counted as a sidecar. The rework of the importer had introduced it.
- **Fix:** A gateway gets no policy.
- **Test:** `TraceEvidenceTest.aGatewayGetsNoDefaultsOfASidecar`.
