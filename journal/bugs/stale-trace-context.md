# A call with the trace id of an earlier run was rejected, and the run passed

- **Found by:** an independent model tester.
- **Symptom:** A retry ran on a timer that the first request had started.
- **Cause:** A late call was discarded if its delay exceeded the window.
- **Fix:** Such a call is a coverage gap, which names both remedies. If its trace is that of a request without faults, the run during which it came lacks
  evidence.
- **Test:** `HttpRepeatsIT.aCallAfterTheWindowOfItsRunIsACoverageGap`.
- **Cost:** Only the first late call of a run counts, so services that never restart are covered only if that call is after the window.
