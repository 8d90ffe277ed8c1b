# A late call was ignored if its caller had left a dropped call open

- **Found by:** an independent model tester.
- **Symptom:** A retry that charged twice was rejected by the proxy, and the set passed.
- **Cause:** Late calls of a run that ended with an open attempt were discarded.
- **Fix:** They lengthen the settle time like any other. If a run was still making calls at its timeout, a further call is a coverage gap.
- **Test:** `HttpRepeatsIT.aLateCallCountsAlthoughItsCallerLeftADroppedCallOpen`.
- **Cost:** A system whose traced calls never end gets no pass.
