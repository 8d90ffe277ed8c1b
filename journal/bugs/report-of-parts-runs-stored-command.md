# `report` ran a command that a directory with parts held

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** A crafted `target_spec` of one part ran as the reader.
- **Cause:** The export of an interrupted part wrote its reports as `run` does, which started the target of the stored manifest.
- **Fix:** The reports start only a target that the command line or the cluster's registry names. An export takes the target from the logged definition, and the workers of a mesh refuse a log that holds a command.
- **Test:** `PartChainTest.noCommandStartsTheTargetThatADirectoryHolds`.
