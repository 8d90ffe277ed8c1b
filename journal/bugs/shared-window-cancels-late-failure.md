# A later run of a shared window cancelled a late failure

- **Found by:** an independent model tester.
- **Symptom:** With one copy, the next request cleared the timer that would have ended the process.
- **Cause:** All runs could share a window.
- **Fix:** The first request of each single fault has a window to itself. Larger sets still share one.
- **Test:** `PassEvidenceIT.theLateWorkOfAFirstRequestIsSeenForEachOfSeveralConcurrentSingleFaults`.
- **Cost:** A window of a copy for each single fault.
