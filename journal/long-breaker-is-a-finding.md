# A breaker that only the repeats had opened was taken for a leak

- **Found by** an independent model tester.
- **How it showed.** A correct breaker with an open time of 60 s got a finding.
- **Cause.** The [test for exhausted pools](pool-leak-under-may-fail.md) waited for one window, which is 35 s by default.
- **Fix.** It waits for at least 65 s. A longer open time needs a longer `late_window_ms`.
- **Test.** `LaterRequestsIT.anErrorThatIsAcceptedUnderFaultsMustNotOutlastRepeatedFaults`.
- **Cost.** 65 s for each set that opens such a breaker or exhausts a pool.
