# The copies of other workers hid a defect

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** with two or four workers, an idle copy on another worker served as a peer, or emptied a shared queue, and the campaign passed. One worker found the defect.
  Two testers found this independently.
- **Cause:** the check for interference counted and stopped only the copies of its own process.
- **Fix:** unless the file sets `copies`, a cluster runs one copy at a time. See [copies-across-processes.md](../copies-across-processes.md).
- **Test:** `ProcessChangeIT.theCopyOfAnotherWorkerHidesNoDefect`.
- **Cost:** such a campaign gains no speed from further workers or slots, and restarts the services for each turn.
