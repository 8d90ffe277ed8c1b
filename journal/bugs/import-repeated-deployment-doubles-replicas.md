# Two documents of one Deployment doubled its replicas

- **Found by:** an independent model tester.
- **Symptom:** A patch, a second namespace or a second spelling of a path let the crash of the only pod pass. An autoscaler of another kind or namespace counted too.
- **Cause:** All documents with a matching name were summed.
- **Fix:** Documents of one name, and namespaces, are alternatives. An autoscaler must match the kind and namespace.
- **Test:** `ConfigPrecedenceTest.aPatchOrAnAutoscalerChangesOnlyItsOwnWorkload`.
