# The workers of one machine ran copies that shared state

- **Found by:** an independent model tester.
- **Symptom:** A correct system was flaky with four workers.
- **Cause:** The limit of one copy held for each process.
- **Fix:** Where only one copy may run, each lease also takes a file lock of the machine.
- **Test:** `PassEvidenceIT.twoWorkersTakeTurnsOnServicesThatShareState`.
- **Cost:** Such workers take turns, and a paused one holds up the others of its machine. Workers on different machines are not covered.
