# `mesh check` missed a removed retry beside configured ones

- **Found by:** an independent model tester.
- **Symptom:** A caller with a sidecar stopped retrying, and the check exited with 0.
- **Cause:** Traced retries were not compared on a step with configured retries or a breaker. The rework of the importer had introduced it.
- **Fix:** The new import has those too, so its decisions are always compared.
- **Test:** `MeshCheckTest.aCallerThatHasStoppedRetryingIsADifferenceBesideConfiguredRetries`.
