# An early audit did not test what the last rounds revealed

**Found by** an independent model tester of [slow runs](../slow-runs.md), and left open then.

**How it showed.** On a slow target the audit runs beside the last rounds. With a fallback behind a fallback, no audited set had a fault below it, so a false `endpoint_behavior` there would have passed.

**Cause.** The audit sampled the lineage of its own round, and was repeated only if its sample was short.

**Fix.** Each state records the lineage version that added it. In each later round near the end, and once the size is determined, the audit draws a whole sample again, and runs only those sets that reach a
state which is newer than the last sample. The earlier sample stands for the others. So each part of the final lineage gets at least the runs that one late audit would give it.

The audit beside slow runs is [unchanged](audit-beside-slow-runs-misses-a-false-promise.md): it is repeated whole, if those reveal a rule or add a copied state.

**Cost.** One more round if a sampled set reaches what the very last round has revealed, and no confirmation is left to wait for. playback.yaml took 267 s before and after with `RoundBenchmark --job-time-factor 0`,
with 856 runs for 838.

**Other options.** Repeating the whole audit whenever the lineage has grown would add a round to nearly every campaign. Opening no early audit would add one to all.

**Test.** `SlowRunsTest.auditTestsAFallbackThatOnlyTheLastRoundsReveal`.
