# A limit that only a worker with another build exceeded ended the campaign

- **Found by** an independent model tester, from the code.
- **Symptom:** despite `--target-version`, a stale worker ended the campaign as `limit-exceeded`.
- **Cause:** a failed attempt has no version, so it passed the checks of its worker.
- **Fix:** the worker follows it with a control run in a fresh target, as for any other failure. A control run that exceeds the limit too has failed.
- **Test:** `ReportAcceptanceTest.aLimitInTheFirstReportOfAnotherBuildEndsNoCampaign`; `aLimitThatEveryWorkerExceedsEndsTheCampaign` is its control.
- **Cost:** one more start and run of the target before such an end.
- **What failed:** the first fix refused the limit only from a worker that was left out already, which missed a worker's first report.
