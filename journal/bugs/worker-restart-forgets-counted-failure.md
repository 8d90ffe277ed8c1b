# A stopped worker forgot the failures that it had seen

- **Found by** an independent model tester.
- **How it showed.** `no-bug` after a restart of the worker on which a set had failed twice.
- **Cause.** `FailureLog` existed only in the memory of that worker.
- **Fix.** Failures and their explanations are [logged](../logged-discoveries.md) at once. So is a failed check while it is still repeated, which the first fix missed,
  also [after a lasting fault](stop-forgets-check-after-crash.md).
- **Test.** `SharedDiscoveriesIT.aFailureThatAStoppedWorkerHasSeenPreventsAPass` and `oneFailedCheckThatAStoppedWorkerWasRepeatingPreventsAPass`.
- **Cost.** A log entry for the first failure of each set.
