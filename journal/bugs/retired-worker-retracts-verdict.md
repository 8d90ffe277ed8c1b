# A report of a retired worker retracted a verdict

- **Found by:** an independent model tester.
- **How it showed:** a retired worker with a broken target reconnected, and `no-bug` became `nondeterministic`.
- **Cause:** only polls were refused.
- **Fix:** the state machine discards every report of a retired worker.
- **Test:** `ReportAcceptanceTest.aLateFailureOfARetiredWorkerIsRefused`.
- **Cost:** the worker's unreported experiments run again.
