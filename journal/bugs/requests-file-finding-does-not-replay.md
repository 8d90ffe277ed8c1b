# A finding in another request did not replay with `--requests`

- **Found by:** an independent model tester.
- **Symptom:** NOT REPRODUCED.
- **Cause:** The replay knew only the request of the finding.
- **Fix:** It gets the requests of the campaign.
- **Test:** `PassEvidenceIT.anotherRequestThatKeepsItsToleratedErrorIsAFindingThatReplaysWithARequestsFile`.
- **Cost:** None.
