# A campaign was compared with itself through a link

- **Found by** an independent model tester.
- **Symptom:** "1 new" became "1 ongoing".
- **Cause:** The check compared normalized paths.
- **Fix:** It uses `Files.isSameFile`.
- **Test:** `EarlierFindingsTest.baselineThatLinksToTheOutputDirectoryIsRefused`.
- **Cost:** None.
