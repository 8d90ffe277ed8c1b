# After one killed target process, a broken worker alone gave `bugs-found`

- **Found by:** an independent model tester.
- **How it showed:** a finding with no faults, although the other worker's target was correct.
- **Cause:** one attempt without an answer made a worker count as unable to run the target.
- **Fix:** that takes three problems in a row, for confirmations and for a failure without faults.
- **Test:** `ReportAcceptanceTest.oneExitOfTheHealthyTargetDoesNotLetABrokenWorkerDecide`.
- **Cost:** two more attempts on each worker that cannot run the target.
