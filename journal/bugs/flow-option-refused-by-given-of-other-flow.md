# `--flow` was refused for the given fault of another flow

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** Exit code 2: `the mesh has no service 'cache'`.
- **Cause:** A scope's `given` had to match in a selected flow.
- **Fix:** It has to match in a flow of the file. The verdict lists the scope as not covered.
- **Test:** `PartViewsTest.flowIsNotRefusedForTheGivenFaultOfAnother`.
