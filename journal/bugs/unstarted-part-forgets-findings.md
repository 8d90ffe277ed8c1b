# A part that did not start forgot its open findings

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** After a night whose budget ended early, the next night passed without a rerun.
- **Cause:** A part stored its baseline's findings only at its export, and a baseline's part without a result was skipped.
- **Fix:** Each part stores its pending comparison and its pins before any part starts, and such a part is a baseline. A baseline without a `result.json` of its own is refused in both layouts, since its log may have further findings.
- **Test:** `PartChainTest.partThatNeverStartsPassesOnItsOpenFindings`, `.baselineThatWasKilledIsRefusedUntilItsLogIsRead`.
