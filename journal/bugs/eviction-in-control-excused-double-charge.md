# An evicted record in the control excused a double charge

- **Found by** a tester, with a shop that repeats the charge of its breaker's half-open trial, and a billing service that keeps 13 charges. It was a regression of the control for the check of a later request.
- **Cause.** The control repeated the check of the last run of its burst. It sends as many requests as the open breaker had rejected, and charges them, so that record was evicted. Any failed check counted as the explanation.
- **Fix.** The control repeats the check of the request that has as many later requests as the one that failed (`RecoveryCheck.repeatPollCheck`).
- **Tests.** `HiddenFailureSimulationTest.anEvictionInTheControlDoesNotExcuseADoubleCharge` (caps of 12 and 13 were false passes), and `aRecordThatLaterRequestsEvictIsNoViolation` for the correct twin.

## What remains

If the duplicate belongs to a request of the burst itself, the control still evicts its record (`anEvictionInTheControlDoesNotExcuseADoubleChargeOfARejectedOrder` is the expected failure).
Two fixes were considered but not tried. A control without the rejected requests would give a false finding to a history that also records rejections. Comparing the checks' messages fails if they name their run.
