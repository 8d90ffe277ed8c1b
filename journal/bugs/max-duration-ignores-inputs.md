# `--max-duration` did not cover the inputs or the diagnoses of a mesh

- **Found by:** a model, by reading the code.
- **Symptom:** A blocked read held `run` for ever.
- **Cause:** Only the search and the runs of commands had the deadline.
- **Fix:** Reads have a timeout, a mesh starts no diagnosis after the deadline, and the launcher builds no class archive for such a command.
- **Test:** `TimeLimitTest`; the launcher has none.
- **Cost:** A machine that runs only such commands never gets the archive. Writing the reports is never cut short.
- **Open:** A read always gets 20 s, since a shorter timeout would keep a short campaign on a loaded machine from writing its result.
  `blockedReadOfAnInputFileEndsWithinAShortDuration` and `blockedWriteOfTheResultEnds` are expected to fail.
