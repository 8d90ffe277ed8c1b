# A warm start passed over a misspelt counter

**Found by** an independent model tester. Release 0.6.0 has it too.

**How it showed.** Only a failover incremented `charge`, and the client's assertion was changed to `charges`. A cold campaign had the gap `unused-counter`. With `--baseline` and `--pack off` it passed.

**Cause.** The check learns the incremented counters from the campaign's own runs, and a warm start reuses the failover's lineage without a run.

**Fix.** The campaign is cold if its first run, or any fault-free run of the baseline, asserts a counter that it does not increment. The first fix asked only for one run that increments all its assertions, which a
request without any satisfied. Checking each run of the first round failed too, since a warm start has only one request there. An assertion that is new, and only on a later request, is still compared only with the runs that the warm start makes.

**Cost.** A target that asserts a counter which only faults or only some requests increment gets no reuse of lineage. Storing each baseline's incremented counters would keep it, but no earlier baseline has them, and they would
have to be attributed to services.

**Test.** `BaselineReuseTest.warmStartHasTheCoverageGapOfAMisspeltCounter`.
