# Reruns ignored --max-duration

- **Found by** an independent model tester.
- **Symptom:** A hung rerun left no report after 80 s of 60 s.
- **Cause:** The source of traces knew no deadline.
- **Fix:** Each of its runs ends with the deadline.
- **Test:** `EarlierFindingsTest.maxDurationEndsAHungRerunWithoutAPass`.
- **Cost:** Such a night exits with 3.
