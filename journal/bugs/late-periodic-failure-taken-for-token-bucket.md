# A periodic failure that began one request late passed as a token bucket

- **Found by** a tester, with a shop that loses the failovers with the indexes 5, 10, 15 and so on. It was a regression of the rule for small token buckets.
- **Cause.** That rule accepted any survey whose first streak of passes was its longest. A small bucket and this defect can give the same sequence.
- **Fix.** Such a survey is now ambiguous. Up to 29 requests without faults and another series follow on the same processes. It counts as a budget only if that series outlasts each later streak of the survey.
  The series follows a window like the first, so a defect that needs a mark-down shows again.
- **Tests.** `RecoverySimulationTest.aPeriodicFailureThatBeginsLateIsNoRetryBudget` (four of four cases were false passes), and `aSmallTokenBucketPasses` for the correct twin.
- **Cost.** Only for an ambiguous survey: one window and up to 58 requests.

## A short period, or a much later start

Those still met the older rule, that failures are much more frequent once they have begun. The first guess was that a budget of one retry per minute gives the same sequence, so that no rule could
tell them apart. That holds only if some requests avoid the crashed replica. If the baseline sends all of them there, a budget that stays spent fails all; if fewer fail, something renews it.

- **Fix.** Such a survey is ambiguous too. If requests do not renew the retries, 65 s of idle time and another series follow.
- **Tests.** `aFailureWithAPeriodOfThreeThatBeginsLateIsNoRetryBudget`, and `aPeriodicFailureThatBeginsMuchLaterIsNoRetryBudget` (four of four cases were false passes).
  `RetryBudgetSimulationTest.aRetryBudgetBehindAWeightedBalancerPasses` has the correct twins.
- **A regression.** The first version expected one failure for each replica. A model tester showed a false finding for a budget of five minutes behind a weighted balancer.
- **Cost.** One window for a budget that is being renewed. A defect, or a budget that only time renews, takes 65 s and another window.

## What remains

If requests rotate among replicas, a late periodic failure has the record of a spent budget behind a weighted balancer, and passes with a warning. So does a defect whose counter restarts with each outage. Neither case was run.
