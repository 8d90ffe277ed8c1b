# A night without its comparison dropped the carried findings

- **Found by** an independent model tester.
- **Symptom:** The next night printed PASS with nothing ongoing.
- **Cause:** comparison.json was written after result.json, and its absence meant no open findings.
- **Fix:** A pending comparison is stored before result.json. The next night reads it, and `report` completes it.
- **Test:** `EarlierFindingsTest.nightThatEndsBeforeItsComparisonCarriesTheFindings`.
- **Cost:** A resume without `--baseline` keeps the earlier baseline.
