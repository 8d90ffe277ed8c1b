# `mesh check` rejected a mesh against its own sources

- **Found by:** an independent model tester.
- **Symptom:** Three replicas in two traced zones differed from themselves.
- **Cause:** Only one of the two lists was sorted. The rework of the importer had introduced it.
- **Fix:** Both are.
- **Test:** `ConfigPrecedenceTest.tracedZonesRepeatOverTheConfiguredReplicas`.
