# A warm start passed over a misspelt counter

**Found by** an independent model tester. Release 0.6.0 has it too.

**How it showed.** Only a failover incremented `charge`, and the client's assertion was changed to `charges`. A cold campaign had the gap `unused-counter`. With `--baseline` and `--pack off` it passed.

**Cause.** The check learns the incremented counters from the campaign's own runs, and a warm start reuses the failover's lineage without a run.

**Fix.** A target command's digests count only in an answer that has incremented each asserted counter, since no such gap is possible after it. Without one in the first round, the campaign is cold.

**Cost.** A target that asserts a counter which only faults increment gets no reuse of lineage. Storing each baseline's incremented counters would keep it, but no earlier baseline has them, and they would
have to be attributed to services.

**Test.** `BaselineReuseTest.warmStartHasTheCoverageGapOfAMisspeltCounter`.
