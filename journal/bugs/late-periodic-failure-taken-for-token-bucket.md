# A periodic failure that began one request late passed as a token bucket

- **Found by** a tester, with a shop that loses the failovers with the indexes 5, 10, 15 and so on. It was a regression of the rule for small token buckets.
- **Cause.** That rule accepted any survey whose first streak of passes was its longest. A small bucket and this defect can give the same sequence.
- **Fix.** Such a survey is now ambiguous. Up to 29 requests without faults and another series follow on the same processes. It counts as a budget only if that series outlasts each later streak of the survey.
  The series follows a window like the first, so a defect that needs a mark-down shows again.
- **Tests.** `RecoverySimulationTest.aPeriodicFailureThatBeginsLateIsNoRetryBudget` (four of four cases were false passes), and `aSmallTokenBucketPasses` for the correct twin.
- **Cost.** Only for an ambiguous survey: one window and up to 58 requests.

## What remains

A period of three that begins late still passes (`aFailureWithAPeriodOfThreeThatBeginsLateIsNoRetryBudget` is the expected failure). It meets the older rule, that failures are much more frequent once they have begun.
A budget of one retry per minute behind three replicas gives the same sequence, and requests do not refill it. Waiting for its renewal was considered but not tried: the next streak then depends on the balancer's position.

A defect whose counter restarts with each outage still looks like a bucket. A budget that only time renews gets a finding if its survey is ambiguous and a window does not renew it. Neither case was run.
