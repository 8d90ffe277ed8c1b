# A repeated `run` passed after a failing build was deployed

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** the verdict on v1 was withheld; v2 was deployed, the workers restarted, and the resume gave `no-bug`.
- **Cause:** checks were kept by worker name, and only the resume of an ended campaign cleared them.
- **Fix:** a check belongs to one start and one resume; see [version-checks.md](../version-checks.md).
- **Test:** `BuildCheckTest.aRestartOrAResumeRepeatsTheChecks` and `anInstanceThatStartedBeforeTheResumeChecksNoWorker`.
