# After a kill, `report` lost the baseline and the acceptances of parts

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** An accepted finding failed the build, and the part had no statuses.
- **Cause:** A part stored both only at its export.
- **Fix:** It stores them before any part starts.
- **Test:** `PartChainTest.reportAfterAKillKeepsTheBaselineAndTheAcceptances`.
