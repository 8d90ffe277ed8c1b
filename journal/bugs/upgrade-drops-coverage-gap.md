# An upgrade deleted an open coverage gap, and the campaign passed

- **Found by:** an independent model tester.
- **Symptom:** A campaign with the gap `unused-counter` ran through an upgrade, and ended with `no-bug`.
- **Cause:** The upgrade cleared all discoveries but kept the runs, so the run that had opened the gap was not repeated.
- **Fix:** Gaps and their closures stay whenever experiments do. An end record holds them too, for a later resume.
- **Test:** `UpgradedFindingsTest.anUpgradeKeepsTheOpenAndTheClosedGaps`.
