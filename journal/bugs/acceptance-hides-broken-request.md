# An acceptance hid a request that failed without faults

Found by an independent model tester.

**How it showed.** The request of an accepted finding was not sampled, and another service now failed it without any fault. The rerun saw that, and `run`
printed PASS.

**Cause.** The failure was recorded as a missing rerun, which an acceptance covers.

**Fix.** An acceptance does not apply while the finding's request does not work. The night exits with 3 until the request works or is declared obsolete.

**Test.** `EarlierFindingsTest.acceptanceDoesNotCoverAnUnsampledRequestThatFailsWithoutFaults`.
