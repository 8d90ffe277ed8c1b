# A baseline whose resume was interrupted lost its saved findings

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** A resume confirmed a finding and got SIGTERM. The next night, with that baseline and another sample, passed.
- **Cause:** The result of the first run was still there, and only its presence was checked.
- **Fix:** Such a baseline is refused until `report` has read its log, as one without a result is.
- **Test:** `EarlierFindingsTest.baselineWithAnInterruptedResumeIsRefusedUntilItIsReported`.
- **A gap in that fix:** It took `report.html` as proof that the log was read, but `report` also writes it for a copy without `state`. An embedded log now counts as read only once `unfinished-run.json` says so.
