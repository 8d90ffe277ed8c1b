# With a baseline, one broken worker confirmed its own violation

- **Found by:** an independent model tester.
- **How it showed:** `bugs-found` with a set that passes on the healthy worker.
- **Cause:** the result of a withdrawn task is counted, but only that of an open task got a witness.
- **Fix:** the first failure of every task gets one.
- **Test:** `ReportAcceptanceTest.aFailureOfAWithdrawnTaskHasAWitness`.
- **Cost:** none.
