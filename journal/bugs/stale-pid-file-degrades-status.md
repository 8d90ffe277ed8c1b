# A stale pid file degraded the status

- **Found by:** an independent model tester.
- **Symptom:** A worker that had moved to another machine was reported as stopped.
- **Cause:** Any unlocked pid file of that name counted.
- **Fix:** An unlocked file counts only if it holds the pid that the leader reports.
- **Test:** `LocalNodesIT.thePidFileOfAnEarlierProcessDoesNotDegradeTheCluster`.
- **Cost:** None.
