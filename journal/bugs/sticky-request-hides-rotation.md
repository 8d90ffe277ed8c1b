# A pinned request shortened the baseline of a round-robin request

- **Found by:** an independent model tester.
- **Symptom:** The fifth replica was no injection point.
- **Cause:** A route that was fixed for one request was taken as fixed for all.
- **Fix:** Each request shows its own routing.
- **Test:** `PassEvidenceIT.aPinnedRequestDoesNotHideTheReplicasOfAnother`.
- **Cost:** Up to seven more runs without faults for each request.
