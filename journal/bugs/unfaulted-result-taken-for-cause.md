# A result that every run has was the cause of unrelated findings

Found by an independent model tester.

**How it showed.** A cache answered 404, or `hit`, also without faults. Each failure of another call was blamed on it and had one id, so an acceptance hid a new
defect.

**Cause.** `FailureTracer` took the first child whose result was no known success, wherever the faults were.

**Fix.** Without structured evidence, it prefers a call that a fault has hit. Ignoring every unfaulted 4xx was undone:
it merged a 401 and a 403 that only followed a failover. Times were
rejected, since they race.

**Test.** `AcceptanceScopeTest.resultThatNoFaultHasCausedIsNoOrigin`, `FailedResponsesIT.status404ThatNoFaultHasCausedIsNoOrigin`.

**Cost.** Such findings get new ids, with the old one as a former id. **Open:** structured evidence, whose causes lineage derives for whole families of sets
without their faults, and a run whose faulted calls all recover.

**Closed for the build.** The ids are unchanged, but fault sets and symptoms now decide the exit code (../acceptance-pins.md). `PinnedAcceptancesTest` replaces the expected failures on ids.

**A result before the faults.** On a deterministic target without structure, a call that ended before its faulted siblings began has the result of the run without faults, and
is no origin (`AcceptanceScopeTest.resultOfEveryRunIsNoOriginAfterARecoveredFault`). A later one has the trace of a call that fails only after a failover, so it needs that run
itself; `resultOfEveryRunIsNoOriginIfItFollowsARecoveredFault` is expected to fail. Real services keep the old rule, since concurrent calls would swap their ids.

**Why no rule on one trace can close it.** Take a client whose cache answers `hit` in every run, and one whose cache answers `hit` only after a failover and thereby fails the request. Under the failover both give the same trace. The first must not blame the cache, and
the second must. So the cause needs the run without faults of the same seed and request. A replay, a rerun and `inject` judge a single run, and must give the id that the campaign gave. Each would need that second run, and every such finding a new id. That was not built.

**The reports have that second run.** If the cause's span has no fault and the same result in the run without faults, the problem's title now names the faults, and its change says that the result
occurs without faults too. Before, it told the owner of the cache to add a fallback. A result that only follows the failover is still blamed
(`AcceptanceScopeTest.problemBlamesAResultOnlyIfTheRunWithoutFaultsLacksIt`). The cause in `result.json`, its sentence and the problem's owner are unchanged, since lock files hold the ids that follow from that cause.
