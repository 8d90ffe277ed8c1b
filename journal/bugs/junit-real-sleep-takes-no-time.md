# `Thread.sleep` took no virtual time

- **Found by:** the project's own records.
- **Symptom:** Code that slept past its deadline passed.
- **Cause:** Only the context advanced the virtual clock.
- **Fix:** Instrumented code sleeps on the virtual clock and reads it. A wait with a real timeout that blocks is refused.
- **Test:** `Resilience4jTest.realSleepDoesNotPassADeadline`, `EscapesTest.eachSleepAdvancesEachClock`, `waitOnTheRealClockIsRefused`.
