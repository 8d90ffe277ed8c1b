# `mesh check` did not explain a renamed endpoint

- **Found by:** an independent model tester.
- **Symptom:** A mesh of an earlier release had "no such endpoint".
- **Cause:** The endpoints of Spring Boot and the services of sidecars have new names. The rework of the importer had introduced it.
- **Fix:** The message advises a new import, and the changelog has the step. The check still exits with 1.
- **Test:** `MeshCheckTest.aRenamedEntryGetsTheAdviceToImportAgain`.
