# A permanent deadlock after a fault passed

- **Found by:** an independent model tester.
- **Symptom:** After any fault a lock stayed held, and every later request timed out.
- **Cause:** A later request that failed with a timeout was taken for a busy machine, and nothing looked again.
- **Fix:** Requests without faults follow each run. Their failure is the run's own, and is classified like any other, so five timeouts in a row count.
- **Test:** `PassEvidenceIT.whatFollowsAPassingResponseFailsTheSet` (`lasting_deadlock`).
- **Cost:** One request after each run. Such a set is now a finding, and not flaky.
