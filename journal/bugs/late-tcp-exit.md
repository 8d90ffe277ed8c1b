# Without a check, a late TCP command never met the fault

- **Found by:** an independent model tester.
- **Symptom:** A write after 15 s ended the process if the cache was down.
- **Cause:** Faults were held only with a check.
- **Fix:** Crashes are always held. A command in any window leads to a held run, which makes it an attempt.
- **Test:** `PassEvidenceIT.withoutACheckALateCommandMeetsTheCrash`.
- **Cost:** Each run of such a system waits for that command.
