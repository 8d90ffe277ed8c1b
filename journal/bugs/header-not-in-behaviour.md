# A callee whose changed input was a header was never restarted

- **Found by:** an independent model tester.
- **Symptom:** A defect of the first request passed with one copy.
- **Cause:** Only instances whose recorded behaviour had changed were restarted.
- **Fix:** Every instance that is not declared stateless restarts.
- **Test:** `PassEvidenceIT.aServiceThatAnswersAlikeIsRestartedToo`.
- **Cost:** See [the design](../evidence-for-a-pass.md).
