# An early audit did not test what the last rounds revealed

**Found by** an independent model tester of [slow runs](../slow-runs.md), and left open then.

**How it showed.** On a slow target the audit runs beside the last rounds. With a fallback behind a fallback, no audited set had a fault below it, so a false `endpoint_behavior` there would have passed.

**Cause.** The audit sampled the lineage of its own round, and was repeated only if its sample was short.

**Fix.** Each state records the lineage version that added it. In each later round near the end, and once the size is determined, the audit draws a whole sample again, and runs only those sets that reach a
state which is newer than the last sample. The earlier sample stands for the others. So each part of the final lineage gets at least the runs that one late audit would give it.

The audit beside slow runs is [unchanged](audit-beside-slow-runs-misses-a-false-promise.md): it is repeated whole, if those reveal a rule or add a copied state.

**Cost.** One more round if a sampled set reaches what the very last round has revealed, and no confirmation is left to wait for. These are single runs of `RoundBenchmark` on playback.yaml, with the further audits on:

| `--job-time-factor` | time | effect |
| --- | --- | --- |
| 0 | 267 s, as before | 18 more runs, beside the last witnesses |
| 0.5, on a loaded machine | 271 s | All else had ended at 237 s. The last round was one audit run. |

A mesh cannot break a promise, so it gets no further audits, and its times are unchanged. **A target command of the same shape can take one round longer than the benchmarks of meshes show.**

**Other options.** Repeating the whole audit whenever the lineage has grown would add a round to nearly every campaign. Opening no early audit would add one to all. Skipping the last audit if only one or two sets
reach a new state would miss the case itself, since one pack tests all new copies.

**Test.** `SlowRunsTest.auditTestsAFallbackThatOnlyTheLastRoundsReveal`.
