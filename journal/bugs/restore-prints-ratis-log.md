# A restore printed the log of Ratis

- **Found by:** an independent model tester.
- **Symptom:** Over a segment with a damaged header, `cluster restore` succeeded, but printed an error of Ratis with its stack trace.
- **Cause:** Ratis logs the exception that it also throws, and only the node commands turned that logger off.
- **Fix:** `simplelogger.properties` turns it off for every command.
- **Test:** `RestoreIT.aRestoreOverADamagedSegmentPrintsNoLogOfRatis`. Damage after the header did not show the bug.
- **Cost:** None.
