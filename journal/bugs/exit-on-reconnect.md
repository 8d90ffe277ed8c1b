# An exit after the recovery of a TCP service passed

- **Found by:** an independent model tester.
- **Symptom:** The shop exited one second after the cache was back.
- **Cause:** The exit only switched on a second watch that held the fault, in which it could not happen.
- **Fix:** An exit in a window fails the watched run.
- **Test:** `PassEvidenceIT.aCrashIsWatchedWhileItLastsAndAfterItsEnd` (`exit_on_reconnect`).
- **Cost:** None.
