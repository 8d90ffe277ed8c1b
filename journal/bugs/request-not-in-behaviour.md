# A second request never ran on a new process

- **Found by:** an independent model tester.
- **Symptom:** A defect of the first request after a start passed for one of two requests.
- **Cause:** A pass on a used process counted if another request had shown the same behaviour on a new one.
- **Fix:** Each set runs on a new system for each request.
- **Test:** `PassEvidenceIT.thePassOfOneRequestDoesNotStandInForAnother` (`cold_plan`).
- **Cost:** See [the design](../evidence-for-a-pass.md).
