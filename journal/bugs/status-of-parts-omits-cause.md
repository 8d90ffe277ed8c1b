# `status` of a campaign with parts had no findings and no cause

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** It printed `running; 2 findings` for each part, and not that `min_workers` withheld the verdict.
- **Cause:** It read only the parts' summaries.
- **Fix:** `GroupView` reads the status of each part that has not passed, and prints each message once.
- **Test:** `ClusterGroupsIT`.
