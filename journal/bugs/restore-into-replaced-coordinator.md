# A backup was restored into a replaced coordinator

- **Found by:** an independent model tester.
- **Symptom:** `restore` succeeded, and the cluster ignored the backup without a word.
- **Cause:** The command took the first local name, and the voters from the stale header of that node.
- **Fix:** It takes the latest voters of all local data directories. `status` lists a non-voter with a backup as `unused-backup`.
- **Test:** `RestoreGuardsIT.aRestoreSkipsACoordinatorThatDoesNotKnowOfItsReplacement`.
- **Cost:** None.
- **Notes:** A machine that holds only the stale disk cannot know while all nodes are stopped. The command therefore says how to check.
