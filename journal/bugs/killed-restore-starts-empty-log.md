# A killed restore left an empty disk

- **Found by:** an independent model tester.
- **Symptom:** After SIGKILL between two renames, the cluster was healthy with an empty log.
- **Cause:** `replaceLog` archived the log before it committed the replacement.
- **Fix:** The commit comes first, as a rename to `log.superseding`; archiving is part of the completion, which a restart repeats.
- **Test:** `RestoreGuardsIT.aReplacementOfTheLogThatEndsAtItsCommitLeavesThePreviousLog`.
- **Cost:** None.
