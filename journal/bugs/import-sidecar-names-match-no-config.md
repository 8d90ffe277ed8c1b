# No setting applied to the traces of Istio's sidecars

- **Found by:** an independent model tester.
- **Symptom:** `bank.prod` matched neither the Deployment nor the VirtualService `bank`.
- **Cause:** Only the configuration's names lost their namespace.
- **Fix:** The namespace of a sidecar's spans is dropped, unless two namespaces have the name.
- **Test:** `TraceEvidenceTest.theNamespaceInTheNameOfASidecarIsIgnored`.
