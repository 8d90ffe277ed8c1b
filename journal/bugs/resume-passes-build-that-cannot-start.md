# A resume passed a build that could not start

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** `no-bug` without a notice, although no run had succeeded since the deployment.
- **Cause:** a failed control run counted as a check, and the notices were omitted if every worker had failed.
- **Fix:** only a pass checks a worker, and the verdict needs a checked member; see [version-checks.md](../version-checks.md).
- **Test:** `BuildCheckTest.aResumeGivesNoVerdictWhileNoWorkerCanStartTheTarget` and `oneFailedStartDoesNotHideAStaleBuild`.
