# A breaker that never closes passed if it had a fallback

- **Found by** an independent model tester.
- **How it showed.** The open breaker answered 200 from its fallback. Its first successful trial threw, and all later requests failed. The campaign printed PASS.
- **Cause.** Ten passing requests counted as recovery, and the open breaker served those within a second.
- **Fix.** While the requests after a burst lack a call that every run of the baseline has, `RecoveryCheck` sends further ones at growing intervals, and a full series once the call is back.
  The wait ends after 65 s or two windows, whichever is shorter. A system that keeps its fallback for good still passes. The control lasts as long as the wait.
- **Test.** `HiddenFailureSimulationTest.aBreakerWithAFallbackIsWatchedUntilItCloses`.
- **Cost.** The time for which the breaker stays open, once for each fault that opens it.
