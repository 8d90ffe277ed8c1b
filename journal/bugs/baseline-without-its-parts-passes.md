# A baseline whose parts were not copied gave PASS

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** After `cp monday/* DIR`, the next night knew no open finding, and passed without a warning.
- **Cause:** A missing part was taken for one that never started.
- **Fix:** A baseline is refused if its top `result.json` names a result that a part lacks. A lost `comparison.json` had the same effect, so `checksums.json` now records that a result was stored with one.
- **Test:** `PartChainTest.baselineThatHasLostAPartIsRefused`, `EarlierFindingsTest.nightThatHasLostItsComparisonIsRefused`.
- **What stays:** Nothing records the files of a part that never started, or a comparison that only `report --baseline` or an earlier release wrote. `report` on a copy without its parts rewrites the top result as incomplete, and that is then a valid baseline
  (`PartChainTest.baselineThatWasReportedWithoutItsPartKeepsItsFinding`, an expected failure).
