# A late call without trace context passed

- **Found by:** an independent model tester.
- **Symptom:** ldfi printed that it had seen the call, and then passed.
- **Cause:** The call lengthened the runs with a fault in the called service, which were not those that caused it.
- **Fix:** A call in a window that an idle system does not make is missing evidence of the watched run.
- **Test:** `PassEvidenceIT.whatFollowsAPassingResponseFailsTheSet` (`late_untraced_call`).
- **Cost:** If a request without faults causes such a call, that is a set-up problem, as it already was during a run.
