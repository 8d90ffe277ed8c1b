# `mesh check` missed a change of the backoff's growth

- **Found by:** an independent model tester.
- **Symptom:** Another `backoffMultiplier` or `maxBackoff` gave exit code 0.
- **Cause:** The check compared a list of keys.
- **Fix:** It compares each key that either mesh has from configuration.
- **Test:** `ImportPropertyTest.theCheckReportsEachChangeAfterWhichAnImportDiffers`.
