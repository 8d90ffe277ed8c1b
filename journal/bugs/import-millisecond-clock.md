# A start time in whole milliseconds made an awaited call fire-and-forget

- **Found by:** an independent model tester.
- **Symptom:** A call that seemed to end 1 ms after its handler was not required.
- **Cause:** The tolerance was 200 µs.
- **Fix:** It is 1 ms more if both spans start at a whole millisecond. A call whose failure has failed its handler is always awaited.
- **Test:** `TraceEvidenceTest.aCallThatEndsWithinTheErrorOfAMillisecondClockIsAwaited`.
