# A correct system got a finding if its late work made no call

- **Found by:** an independent model tester.
- **Symptom:** The outbox was written 0.5 s after the check.
- **Cause:** Only checks that had passed were repeated.
- **Fix:** A failed check is repeated for the window, and five passes in a row explain it.
- **Test:** `PassEvidenceIT.aFailureThatOtherRunsExplainLeavesAPass` (`late_repair`).
- **Cost:** One window for each set that fails its check. A violation that expires within the window is taken for repaired.
