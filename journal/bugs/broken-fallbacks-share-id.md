# Two broken fallbacks shared a finding id (open for target commands)

Found by an independent model tester.

**How it showed.** Without its cache, a shop called `pricing`, which answered 500. That was accepted. Then `pricing` was repaired and `stock` broke, and the night exited with 0.

**Cause.** Without structure, `FailureTracer` prefers the call that a fault has hit, and the fallback is no part of the cause.

**Fix.** On real services, `FallbackCheck` adds the services of the calls that no run without faults makes, and that answered 5xx without a fault, to the reason. The problem id still covers all calls of the service.
The first version named the calls, and a tester showed that `/prices/france` and `/prices/japan` gave two ids. A replay now disregards the addition, which may be intermittent.
Blaming each failed call that follows the faulted one was rejected: a refused attempt has no time, and an optional call that always fails would enter every id.

**Open.** The evidence of a target command is judged without a run to compare it with, so its fallback cannot be told from such an optional call. No fix was written.
A fallback that answers 4xx is not named either, since that may be a cache miss. A failed error report looks like a fallback, and changes the id (`failedErrorReportKeepsTheId`).
That fails a build, whereas the old bug passed one, so the fix stays.

**Tests.** `FailedResponsesIT.brokenFallbacksHaveOneFindingForEachService` and its control `callThatAlsoFailsWithoutFaultsIsNoFallback`. The expected failure is
`AcceptanceScopeTest.acceptedBrokenFallbackOfACommandDoesNotCoverAnother`.

**Cost.** Such findings get new ids, with the old one as a former id.
