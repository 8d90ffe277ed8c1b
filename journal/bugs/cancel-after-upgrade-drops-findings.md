# A cancellation soon after an upgrade dropped the published findings

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** a cluster of 0.5.0 showed 2 findings; after the upgrade, `cancel` ended the campaign with none.
- **Cause:** the first entry of a new search version discarded the search, and the status came from the new one alone.
- **Fix:** the campaign inherits the findings; see [inherited-findings.md](../inherited-findings.md).
- **Test:** `UpgradedFindingsTest`.
