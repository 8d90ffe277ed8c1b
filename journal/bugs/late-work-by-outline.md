# Late work was checked for only one of several requests

- **Found by:** an independent model tester.
- **Symptom:** An order of the second request was deleted after 2 s.
- **Cause:** One run stood in for all with the same calls and results.
- **Fix:** Each set is watched for each request.
- **Test:** `PassEvidenceIT.thePassOfOneRequestDoesNotStandInForAnother` (`late_violation`).
- **Cost:** See [the design](../evidence-for-a-pass.md).
