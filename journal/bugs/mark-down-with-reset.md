# A rare failure after a mark-down passed with `reset`, or without `${run_id}`

- **Found by:** a model that read the project's records.
- **Symptom:** PASS, with a limit or a notice, for a fallback that fails one request in five once its instance is marked down.
- **Cause:** Requests were not repeated under a lasting crash if the file had `reset` or an unkeyed check. With quick health checks, the failure passed for a spent retry budget.
- **Fix:** They are repeated wherever the baseline shows that they pass without `reset`. An unkeyed check follows only the last. An excused failure must lack a retry that an earlier request of the same series had.
- **Test:** `JudgeSimulationTest.aRareFailureAfterAMarkDownIsFoundWithAResetOrWithoutARunId`.
- **Open:** `repeats: 1`, and requests that need `reset`. The verdict prints that limit.
