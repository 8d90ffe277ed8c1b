# An exhausted pool passed under `may_fail`

- **Found by** an independent model tester.
- **How it showed.** Each failed call leaked one of ten pooled connections. After the tenth repeat every request got 503 for good. The verdict was PASS.
- **Cause.** Requests that directly follow faults may have any status that faults allow. The next repeat then made other calls, so it was discarded, and a restart erased the leak.
- **Fix.** If such a status has followed a repeat, a set that would pass is repeated as often on a new system. Requests without faults must then pass by the end of the window,
  unless they fail after as many requests without any fault. This comes after the other repeats, so that the window does not use up their 30 s.
- **Test.** `LaterRequestsIT.anErrorThatIsAcceptedUnderFaultsMustNotOutlastRepeatedFaults`.
- **Cost.** Those repeats and up to one window, for each set whose repeats open a breaker.
