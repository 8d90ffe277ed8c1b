# A slow run that ended during the planning caused a fallback

**Found by** the independent checker of the search: 4 of about 8,000 simulated cases, all with long timeouts.

**How it showed.** An honest target got the notice "a fault set that has run cannot be derived from its own evidence", and the whole-run search.

**Cause.** A round counts the unfinished runs of earlier rounds as witnesses. If the last one ended during the planning and added nothing, the round had a witness, no run and no new lineage, which
otherwise means a contradiction. That race is older, but only waves released runs before [slow-runs.md](../slow-runs.md).

**Fix.** Such a round is followed by another, which has no such witness.

**Test.** `SlowRunsTest.slowRunThatEndsDuringThePlanningAndAddsNothingKeepsTheGuardedSearch`.
