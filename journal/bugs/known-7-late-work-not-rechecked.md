# Without ${run_id}, the late work of a combination was not checked

- **Found by:** an independent model tester.
- **Symptom:** Two late refunds passed.
- **Cause:** Combinations were watched only if runs could share a window.
- **Fix:** Each set is watched, alone if necessary.
- **Test:** `PassEvidenceIT.withoutARunIdTheLateWorkOfAPairIsChecked`.
- **Cost:** A window of a copy for each set and phase.
