# A full disk on one worker left a correct system without a verdict

- **Found by** an independent model tester.
- **How it showed.** A healthy worker reported a set as flaky, although it had seen no failure.
- **Cause.** A failure is logged before its control run, and nothing withdrew it when that run failed.
- **Fix.** A worker whose services no longer work without faults voids the failures that only it has seen since its last control run. 44 passes must then refute them.
- **Test.** `SharedDiscoveriesIT.theFailuresOfAMachineThatAlsoFailsWithoutFaultsMakeNoSetFlaky`.
- **Cost.** Those passes. A disturbance that ends before the control run still makes the set flaky.
