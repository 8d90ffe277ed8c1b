# A predicted set that fails two exports is listed under the wrong finding

Found by the independent checker of 0.6.0, and diagnosed by an independent model tester. **Open.** The sets and the exit code are right.

**How it shows.** `host-outage:n1` fails two exports, of which the second carries the spans through which the first one's failure is traced. Its run has the cause `app-export`. With
probes it is derived with those spans, and listed under `store.put`.

**Cause.** The derived cause names only the first failed export, so the set shares it with a representative that fails no other. The lineage does not know which spans an export carries.

**Considered, not built.** Naming every failed export in the cause is exact. But exports usually share a collector, so it would split findings and change their ids. Naming them only in
the derived cause makes each such set run, and refutes the lineage if the run lost no span.

**Test.** `SearchKnownIssuesTest.setThatFailsTwoExportsHasTheCauseOfItsRun`, an expected failure.

**A second attempt.** `DifferentialRun --family telemetry` showed it in 2 of 3,000 cases while half of them had probes; that family now has none. [Sharing runs](../shared-incomplete-runs.md) does not
touch derived sets. A provisional cause for each set that fails two exports would be exact, but `FindingTable` corrects one set and class in each round. Tracing no callee once two exports have failed
needs no run, but changes the causes of sets whose spans survive.
