# A warm start passed over a misspelt counter

**Found by** an independent model tester. Release 0.6.0 has it too.

**How it showed.** Only a failover incremented `charge`, and the client's assertion was changed to `charges`. A cold campaign had the gap `unused-counter`. With `--baseline` and `--pack off` it passed.

**Cause.** The check learns the incremented counters from the campaign's own runs, and a warm start reuses the failover's lineage without a run.

**Fix.** The campaign is cold if its first run, or any fault-free run of the baseline, asserts a counter that it does not increment. The first fix asked only for one run that increments all its assertions, which a
request without any satisfied. Checking each run of the first round failed too, since a warm start has only one request there.

**A new assertion of a later request** still passed, since the reuse is decided after the first round. The final check belongs to the client, so a command's lineage is no longer reused once the client's digest has changed.
If attributes are not traced, the first round also has up to 8 requests, each of which runs anyway. That catches such an assertion even if the digest misses it. Ending the reuse at a later run was rejected: a guarded search can
only hand over to the whole-run search, which does not finish on a large target. A night that changes the client keeps the baseline's experiments as guesses, and loses the reuse. Meshes are unaffected.

**Open.** The gap needs one run that both asserts the misspelt name and increments the right one. If request classes share the incrementing code, that run may have the other request, in a cold campaign too (`CounterNameCheckTest.misspeltCounterThatOnlyAnotherRunIncrementsOpensAGap`, an expected failure).

**Cost.** A target that asserts a counter which only faults or only some requests increment gets no reuse of lineage. Storing each baseline's incremented counters would keep it, but no earlier baseline has them, and they would
have to be attributed to services.

**Test.** In `BaselineReuseTest`, `warmStartHasTheCoverageGapOfAMisspeltCounter`, `warmStartHasTheCoverageGapOfANewAssertionOfALaterRequest` and `changedClientHasTheCoverageGapOfItsNewAssertion`.
