# A failure in every fifth request under a lasting crash passed as a spent retry budget

- **Found by** CI: `RetainedEvidenceIT.aFailureInEveryFifthRequestAfterFailedHealthChecksIsNoPass` got PASS. On four idle cores it did so in one of two runs.
- **Cause.** Load was not the cause, which was the first guess. `RecoveryCheck` excused any failed repeat that lacked a retry or a fallback call of the earlier ones, if the system
  then recovered. A rare failure lacks that call too. The test passed only if the health check of its service happened to notice the short crashes of the plain repeats, so that those failed first.
  The test of a lost fallback had a second defect: its request met a crash that had just begun, and so never reached a fallback that needs a mark-down.
- **Fix.** Before it is excused, the series runs again on a new system and goes on after its first failure. A spent budget then fails far more often than before:
  the passes for each later failure must be fewer than half of those before the first, in both series. The request that tests a lost fallback follows a window, as the series did.
- **Tests.** In `RecoverySimulationTest`: `aPeriodicFailureAfterHealthChecksIsNoRetryBudget` (eight of eight cases were false passes), `aFallbackThatLeaksAfterHealthChecksIsNoRetryBudget`,
  and the correct twins of `aSpentRetryBudgetPasses`.
- **Cost.** Only for a system that fails in such a series: one window and up to 58 requests, and one or two more windows if it omits a fallback.

## Options that were rejected

| rule | why not |
| --- | --- |
| The same failure at the same request without the window before the series, as in 0.6.0 | Quick health checks mark the instance down in that control too, and the defect passes. |
| Most later requests must fail | A budget of 10 retries a second fails about 30% of them, and one behind three replicas a third. |
| Go on after the failure in the first series | The further failures open the breaker of a correct system, before the request that tells a budget from a breaker. |

## A regression

A tester showed that a bucket of two tokens, to which each request adds a part of one, then got a false finding: it fails only a little more often once it is empty. A series now also counts as a budget
if no later streak of passes is as long as the first (`aSmallTokenBucketPasses`). A periodic failure never meets that, and in the model below it adds at most 0.4 points to the misses.

A random balancer, or a budget that is renewed every second, [needed more](retry-budget-taken-for-defect.md).

## What remains

In a model of the rule with 40,000 series for each rate, a random failure in 10%, 20% or 33% of the requests looked like a budget in 6%, 6% and 8% of the cases. Most of those must now also
[show a renewal](late-periodic-failure-taken-for-token-bucket.md); the model was not run again.
