# On a cluster, a name that was learned late gave a false PASS

- **Found by** an independent model tester.
- **How it showed.** PASS for a defective system whose call had a lease number that changed every 10 s.
- **Cause.** The worker masked the number. The faults kept the first name, never fired, and counted as passes.
- **Fix.** A fault that has not fired is no pass, and gets an [alias](../call-names-across-processes.md). A run that misses an expected call is also compared with the baseline, since a system without state has no other comparison.
- **Test.** `CallNamesIT.aValueThatChangesAfterAnAnswerLeavesNoGapOnAWorker`.
- **Cost.** A set runs once more for each alias that it needs.
