# A campaign of 0.5.0 on an imported mesh did not resume

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** `the directory holds another campaign`, although nothing differed.
- **Cause:** The identity covers the list of limits, to which 0.6.0 added one.
- **Fix:** A stored identity is checked with its stored limits. `parts.json` keeps those beside the present ones.
- **Test:** `PartChainTest.resumeAcceptsOtherLimitsAndReportsThem`.
