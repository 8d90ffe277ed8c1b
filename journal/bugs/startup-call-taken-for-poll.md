# One call after the start made a lost trace context background traffic

- **Found by:** an independent model tester.
- **Symptom:** A fallback without trace context passed, because a warm-up made the same call once.
- **Cause:** One arrival on an idle system made a call background traffic.
- **Fix:** A background call must keep coming. One that stops belongs to the start, and runs wait for it.
- **Test:** `PassEvidenceIT.whatFollowsAPassingResponseFailsTheSet` and `PassEvidenceIT.aFailureThatOtherRunsExplainLeavesAPass` (`--start-call`).
- **Cost:** One window for such a call, and its delay after each restart. A poll takes five arrivals to recognize.
