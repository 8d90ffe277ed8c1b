# State in a scratch file named *.log survived restarts

- **Found by:** an independent model tester.
- **Symptom:** A defect of the first request passed.
- **Cause:** Such files were left out of the scratch directory's state.
- **Fix:** They count there.
- **Test:** `PassEvidenceIT.aPartialRestartAlsoClearsAScratchFileThatIsNamedLikeALog`.
- **Cost:** A log in the scratch directory restarts stateless services with the others.
