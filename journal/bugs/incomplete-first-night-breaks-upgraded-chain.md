# An incomplete first night after an upgrade lost the acceptances

- **Found by:** an independent model tester.
- **Symptom:** The next night reported the accepted findings as new.
- **Cause:** A former id needs the fault sets and diagnoses of the old night, and only the direct baseline was read.
- **Fix:** The comparison follows the chain of baselines back to that night.
- **Test:** `UpgradedNightsTest.incompleteFirstNightKeepsTheFormerIds`.
- **Cost:** If that directory is gone, the entries must be renewed.
