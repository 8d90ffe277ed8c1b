# A breaker's stored metrics stayed at zero

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** Code that kept the result of `getMetrics` never took its failover, whose double charge passed.
- **Cause:** Outcomes changed only the timeline, and each replay creates new metrics.
- **Fix:** The getters of a metrics object read the matching object of a new replay.
- **Test:** `PolicyStateTest.storedMetricsFollowLaterCalls`.
