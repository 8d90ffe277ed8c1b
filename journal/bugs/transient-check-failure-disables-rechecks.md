# One transient failure of the check without faults turned off its repeats

- **Found by:** an independent model tester, from reading the code.
- **Symptom:** After that, no late failure of the check was seen.
- **Cause:** One failure in the window of a run without faults was taken for state that expires.
- **Fix:** It must happen in two windows, and the check is still repeated until the time at which it did.
- **Test:** `PassEvidenceIT.oneTransientCheckFailureWithoutFaultsExcusesNoLaterOne`.
- **Cost:** Up to one more window for such a system.
