# `ldfi dependencies` spared a service that a rare request needs

**Found by** a model tester. The first fix added a request for each condition, and left combinations of conditions open.

**How it showed.** On a mesh that is too large to run every fault on every request, a service was listed as `spares`, although its outage fails the request with a paid plan on a TV. On 500 random meshes, a sample that
started from one group gave another loss, or other faults for it, than `--all-requests` on 14.

**Cause.** The sample was chosen from runs without faults. They show neither the conditions of a fallback, nor the conditional latencies that pass a deadline only beside a timeout.

**Fix.** `LossSearch` runs the guarded search for one service-wide fault on all requests: once for failures, and once for degraded answers. The sample gets a request for each fault that
fails or degrades any. All 500 meshes now agree. [The decision](../dependencies-sample.md) has the cost and the limits.

**Tests.** `DependenciesTest.sampleHasARequestForEachCombinationOfConditions` and `sampleHasTheRequestWhoseConditionalLatenciesAddUp`.
