# A probe that its worker could not run was acknowledged as a duplicate

- **Found by** an independent model tester's check of worker histories.
- **Symptom:** a late `missing-evidence` answer got `duplicate`, although the export had a pass for that probe. No verdict was wrong.
- **Cause:** probes are exempt from conflicts, and every other copy counted as a duplicate.
- **Fix:** a copy of a probe with another outcome than the saved one is `discarded`.
- **Test:** `ReportAcceptanceTest.aCopyOfAProbeIsADuplicateOnlyIfItAgrees`.
- **Cost:** one read of the history for each copy of a probe.
