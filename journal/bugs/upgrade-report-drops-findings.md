# `report` read an interrupted directory of the last release without its findings

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** `"findings": []` and exit code 3, where 0.5.0 gave two findings and 1.
- **Cause:** reading cancels the campaign in a copy of the log, and that entry started the search again first.
- **Fix:** the campaign inherits the findings; see [inherited-findings.md](../inherited-findings.md).
- **Test:** `UpgradedFindingsTest.aStopAfterAnUpgradeAtAnyEntryKeepsThePublishedFindings`.
