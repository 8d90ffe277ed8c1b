# A random base64 id in the response to a poll was a coverage gap

- Found by: an independent model tester.
- Symptom: `INCOMPLETE (untested)` for a correct system, with the false statement that requests change the poll's response.
- Cause and fix: as in [redis-lock-token-stalls-baseline](redis-lock-token-stalls-baseline.md). `BackgroundBodies` also keeps the samples of later bodies,
  because the idle system may be watched only after runs have met the call.
- Test: `VaryingPollTest.bodyWithABase64IdIsAGapOnlyIfItsWordsDiffer`.
- Cost: up to 32 samples of 4 KiB for each background call.
