# After a resume on a cluster, a constant poll was a coverage gap

- **Found by** an independent model tester.
- **How it showed.** A correct system was `incomplete`: "requests change its body or its response".
- **Cause.** A worker that read the poll's name from the log never watched an idle system, so it had no content to compare with.
- **Fix.** It watches one too. The log only decides that the call is background traffic.
- **Test.** `SharedDiscoveriesIT.aPollThatAnotherWorkerHasDiscoveredIsNoCoverageGap`. A first version with two workers and no restart passed without the fix.
- **Cost.** One restart and idle watch for each worker.
