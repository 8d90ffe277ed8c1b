# A similar call got the faults of a call that a worker had not seen

- **Found by** an independent model tester.
- **Symptom:** The fault of `page=2` went to `page=1` on another worker or after a resume, and passed.
- **Cause:** The process that chooses an [alias](../call-names-across-processes.md) cannot know that another process saw both calls.
- **Fix:** Each result states its aliases, and the similar calls that one handler made in one run. `AliasCheck` compares them across the campaign, and a refuted alias is a coverage gap.
- **Test:** `RareCallsIT.theFaultOfACallThatOnlyAnotherProcessSawDoesNotPassAtASimilarCall`. It replaces an expected failure on a single process, which lacks that information.
- **Cost:** Each result stores those remarks.
- **Open:** If one process makes `page=2` and another only ever `page=1`, the alias stands, with a warning. Their runs look like those of a call that holds a host name, so refusing it would deny such systems a verdict. `RareCallsIT` has the expected failure.
