# A fault that failed the requests of the next 10 s passed

- **Found by:** an independent model tester.
- **Symptom:** An open breaker was not covered by the fallback.
- **Cause:** A failed later request counted only at the end of the window.
- **Fix:** The very next requests count, apart from 3 s of reconnection after a fault that closes connections, and statuses that `expect` accepts under faults.
- **Test:** `PassEvidenceIT.whatFollowsAPassingResponseFailsTheSet` (`failing_next_request`).
- **Cost:** A breaker that only a crash opens, for under 3 s, looks like a reconnection. The verdict mentions it.
