# An evicted record in the control excused a double charge

- **Found by** a tester, with a shop that repeats the charge of its breaker's half-open trial, and a billing service that keeps 13 charges. It was a regression of the control for the check of a later request.
- **Cause.** The control repeated the check of the last run of its burst. It sends as many requests as the open breaker had rejected, and charges them, so that record was evicted. Any failed check counted as the explanation.
- **Fix.** The control repeats the check of the request that has as many later requests as the one that failed (`RecoveryCheck.repeatPollCheck`).
- **Tests.** `HiddenFailureSimulationTest.anEvictionInTheControlDoesNotExcuseADoubleCharge` (caps of 12 and 13 were false passes), and `aRecordThatLaterRequestsEvictIsNoViolation` for the correct twin.

## A duplicate in the burst itself

The control also evicted the record of a run of its burst, which excused the double charge of a rejected order. An eviction can only fail a check that needs a record.
So the failed check now runs for an unused run id, with the same response. If that passes, a second control sends one faulted request, and repeats its check after each further request.
That finds the correct system whose check fails while only some of an order's records are evicted, to which the first test alone would give a false finding.

- **Tests.** `anEvictionInTheControlDoesNotExcuseADoubleChargeOfARejectedOrder`, and `RepeatedCheckSimulationTest.anEvictedRecordOfARejectedOrderIsNoViolation` for the correct twins.
- **Cost.** Only after a control has failed: one restart, and a check for each request of the series.
- **Rejected on paper.** A control without the rejected requests would give a false finding to a history that also records rejections. Comparing the checks' messages fails if they name their run.

## What remains

If the check needs the record of the duplicated order, an eviction in the control still excuses it: both failures are an exit code of 1.

The new twins showed an older false finding. If a rejected order writes more records than a successful one, the burst evicts sooner than its control
(`aRejectedOrderThatWritesMoreRecordsThanItsControlIsNoViolation` is the expected failure). Letting the second control excuse that too would pass an abandoned transaction that a later request commits.
