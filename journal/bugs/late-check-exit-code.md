# A late check failure with another exit code than 1 was a pass

- **Found by:** an independent model tester.
- **Symptom:** `curl -f` exited with 22 ten seconds after the run.
- **Cause:** The repeat of the check ignored failures without a result.
- **Fix:** Any failure of a repeated check fails the watch.
- **Test:** `PassEvidenceIT.aLateCheckWithAnotherExitCodeIsMissingEvidence`.
- **Cost:** None.
