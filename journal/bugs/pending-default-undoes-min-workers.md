# `cluster up` could undo a `set-min-workers`

- **Found by:** reading the code, by an independent model tester of 0.6.0.
- **Symptom:** The marker of an interrupted `cluster up --workers N` outlived `set-min-workers`, so the next `up` would set the default.
- **Cause:** The command deleted only one of the two markers.
- **Fix:** It deletes both.
- **Test:** `LocalNodesIT.setMinWorkersReplacesTheDefaultThatAnInterruptedUpHasLeftPending`.
