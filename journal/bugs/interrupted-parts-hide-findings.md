# After an interruption, commands called a saved finding unknown

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** `show`, `replay` and `accept` exited with 2 until `report` had run. After `report`, a run without `--output` started again in another directory.
- **Cause:** Only `report` read the log of a campaign with parts, and an embedded run with parts left no `unfinished-run.json`.
- **Fix:** `InterruptedRuns` recovers both layouts, and `StoredParts` then writes the reports.
- **Test:** `PartEquivalenceTest`, `PartChainTest.interruptedRunStaysResumableAfterAReport`.
