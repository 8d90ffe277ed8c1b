# One blocked handler hung all later tests

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** The next test failed at its time limit, and the third never ended.
- **Cause:** Each pass held a lock of the whole JVM for the jitter, and the first run had no time limit.
- **Fix:** The lock is gone. The first run has its own thread and the time limit. The failure has the fault set and the stack of the blocked run.
- **Test:** `EscapedRunsTest.blockedHandlerFailsOnlyItsOwnTest`.
