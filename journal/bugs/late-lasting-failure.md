# A permanent failure that began inside the window passed

- **Found by:** an independent model tester.
- **Symptom:** From 20 s after a fault, every request failed.
- **Cause:** The window ended with a request only if an earlier request had failed.
- **Fix:** Every window ends with requests without faults.
- **Test:** `PassEvidenceIT.whatFollowsAPassingResponseFailsTheSet` (`late_outage`).
- **Cost:** One request for each window.
