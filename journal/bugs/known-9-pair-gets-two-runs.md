# A pair that fails one run in ten passed

- **Found by:** an independent model tester.
- **Symptom:** It ran twice.
- **Cause:** Only single faults got 29 runs, from a budget of 10 s for the campaign.
- **Fix:** Every quick set gets them.
- **Test:** `PassEvidenceIT.aPairThatFailsOneRunInTenIsFlaky`.
- **Cost:** Up to 30 s of a copy for each passing set.
