# The rerun of a fixed finding opened a counter gap

Found by an independent model tester.

**How it showed.** A passing night exited with 3: no rerun gave an answer.

**Cause.** A rerun checks the counters' names on its own few runs, none of which incremented the asserted counter. That held on a cluster, for a local rerun, and for the search after one.

**Fix.** That gap does not void a rerun, since the complete campaign before it has checked the names. A misspelt counter that only the rerun's request increments therefore goes unnoticed.

**Test.** `RerunCountersTest`.
