# A fault in one request that cached bad data for another passed

- **Found by:** a model developer.
- **Symptom:** A lead from earlier work; the test reproduces it.
- **Cause:** Only the same request ever followed a run.
- **Fix:** Up to 16 other requests follow each phase once. A run without faults shows whether they fail anyway.
- **Test:** `PassEvidenceIT.aFaultThatBreaksOnlyAnotherRequestFails`.
- **Cost:** Those requests. With `--requests`, a worker of a cluster knows only the requests that it has run.
