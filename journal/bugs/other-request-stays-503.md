# A fault after which another request kept getting 503 passed

- **Found by:** an independent model tester.
- **Symptom:** `expect` accepted 503 under faults.
- **Cause:** Other requests were sent only right after the run, where such a status is accepted.
- **Fix:** They are also sent at the end of the window, where it is not.
- **Test:** `PassEvidenceIT.anotherRequestThatKeepsItsToleratedErrorIsAFindingThatReplaysWithARequestsFile`.
- **Cost:** Up to 16 requests for each request of a window.
