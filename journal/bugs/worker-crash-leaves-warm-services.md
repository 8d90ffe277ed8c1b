# One worker crash turned a finding into a pass

- **Found by:** an independent model tester.
- **Symptom:** Services that outlived a killed worker were never restarted.
- **Cause:** Whatever listened before the first start was taken for an external service.
- **Fix:** `stop` runs first, and only what survives it is external.
- **Test:** `PassEvidenceIT.servicesThatAKilledWorkerLeftRunningAreStoppedAndRestarted`.
- **Cost:** 15 s at the first start of a file with `start`, `stop` and an external service.
