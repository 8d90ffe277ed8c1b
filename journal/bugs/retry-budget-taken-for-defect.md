# A small or quickly renewed retry budget gave a correct system a finding, or no verdict

- **Found by** the judge's simulation, in the correct twins of [the rule against rare failures](rare-failure-taken-for-retry-budget.md).
- **Causes.** Behind a random balancer, the failures of a bucket of two tokens look like chance. A budget that time renews almost as fast as it is spent fails at a fixed period.
  And the repeats of a set spent a budget that their control did not, since it has requests without faults between its runs.
- **Fix.** That control goes on with consecutive faulted requests. A survey that shows no budget is followed by requests whose first attempt always gets a 503. They need a retry each, so a budget ends at a fixed request.
  That must be no later than the first failure under the crash. Requests that are one second apart must also pass under the crash.
- **Tests.** In `RecoverySimulationTest`: `aRetryBudgetThatIsRenewedEverySecondPasses` and two cases of `aSpentRetryBudgetPasses`. `RetryBudgetSimulationTest` has defects beside a budget.
  Ten further budgets with other sizes and rates passed in the simulation.
- **Cost.** Only where a survey shows no budget: a restart and 58 requests, and for a system with a budget one window and up to 30 s.

## Was it a regression?

Python services with two replicas, `--fault-kinds crash` and a window of 2 s, on busy cores:

| system | 0.6.0 | before this fix | with its first version |
| --- | --- | --- | --- |
| Bucket of two tokens, 0.3 for each request, random balancer | PASS in 1 of 3 campaigns, otherwise `incomplete` | a false finding in 1 of 1 | PASS in 3 of 3 |
| Three retries a second, round robin | PASS in 3 of 3 | PASS in 2 of 2 | PASS in 3 of 3 |

So the first was unreliable in 0.6.0 and became worse. The second failed only at the simulation's request rate.

## Options

| option | result |
| --- | --- |
| The denser control alone | Two of the ten budgets, which are renewed almost as fast as they are spent, kept a false finding. |
| The requests with a 503 alone | By reasoning, any budget would excuse a periodic defect beside it. The slow requests tell them apart: the defect counts requests, and the budget counts time. |
| A refill before each single request | A defect that needs a mark-down would need a window for each of 29 requests. |

## A failed attempt: the random balancer

The first version omitted the slow requests behind a random balancer, since a bucket that requests refill fails those too. It passed the bucket above, and sixteen more in the simulation.
A model tester then showed a false pass: a budget of three retries excused a probe of the marked-down replica that is never retried. That part was undone.
The bucket again gets a finding or no verdict (`aSmallTokenBucketBehindARandomBalancerPasses` is the expected failure), and `aRetryBudgetBehindARandomBalancerDoesNotExcuseAFailedProbe` has that defect.
A budget of one retry behind a weighted balancer had passed by the same omission, and gets its earlier finding again (`aSingleRetryBehindAWeightedBalancerPasses`).

A caller that retries a refused connection but no 503 shows no budget in those requests, and keeps the older rules.
