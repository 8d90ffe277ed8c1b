# An audit beside slow runs missed a false promise

**Found by** an independent tester of [slow-runs.md](../slow-runs.md), whose change caused it.

**How it showed.** A target broke `endpoint_behavior` only in the fallback behind a timeout of two minutes. The campaign passed. The build before had exposed the promise in its audit.

**Cause.** The audit ran while the slow runs were open, when the lineage had no fallback yet, and it was never repeated. I had noted that it would test no slow set, and wrongly assumed that the packs make up for that.

**Fix.** Such an audit is provisional. It returns a hash of the rules and of the copied states, and is repeated once its size is determined, unless that hash is unchanged. That costs a second timeout where
the slow runs reveal something. An ordinary early audit no longer opens while a run is predicted to be slow.

The tester then showed the same with timeouts of 30 and 60 s: a round without packs released that run as a straggler, and the next opened an ordinary audit. Outside a wave, every released run now counts as slow.

**Test.** `SlowRunsTest.auditIsRepeatedIfASlowRunRevealsAFallback`, and `RoundRunsTest.stragglerCountsAsSlowOnlyOutsideAWave`.

An ordinary early audit, beside the last rounds of quick runs, is [completed in another way](early-audit-misses-the-last-rounds.md).
