# Two ways in which a target failed under a fault gave no finding

- **Found by** an independent model tester.
- **Symptom:** Exit code 127 under a fault ended the campaign with exit code 2. A log line with a process id gave `nondeterministic`.
- **Cause:** Codes 126 and 127 meant a missing program in every new process. The reason of a malformed line, which must repeat, quoted the line.
- **Fix:** Those codes mean a missing program only in a process's first run, without faults. The parser's message is on a second line, which is not part of the reason.
- **Test:** `ChangingTargetTest` for the exit code; `DistinctDefectsTest.malformedLineThatVariesIsAFinding`.
- **Cost:** The finding's reason no longer quotes the line.
