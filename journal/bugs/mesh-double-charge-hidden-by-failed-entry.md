# A mesh's counter bound was not checked if the entry failed

- **Found by** an independent model tester.
- **Symptom:** A new retry charged twice in a run whose client also timed out. It was listed as the accepted timeout, with exit code 0.
- **Cause:** `Client.recordRoot` returned before it tested any counter.
- **Fix:** After a failed entry it tests the maxima, and the inferred model does too. The cause names both the failed call and the counter. Giving it the counter alone [hid the call](../finding-ids.md#one-run-with-two-defects).
- **Test:** `DistinctDefectsTest.exceededMaximumIsReportedAlthoughTheEntryFails`, `runWithAFailedCallAndAnExceededMaximumNeedsBothAcceptances`.
- **Cost:** Such runs have another reason, digest and id. Tests that are false stay out of the digest, so other stored findings keep theirs.
