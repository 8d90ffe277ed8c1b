# Many findings and 100,000 requests ended every coordinator

Found by an independent model tester of 0.6.0.

**How it showed.** With 821 findings and two seeds, all coordinators exited with `OutOfMemoryError`, and again at each restart.

**Cause.** Each finding had a count for each seed and request, and each status held a bit set of the requests for each finding.

**Fix.** The client counts a finding's sets in the diagram. Findings with equal requests share one bit set, and a status holds only its size.

**Test.** `EntryCostTest.anEntryCostsItsOwnSizePlusTheRequestsFindingsAndExperiments`.

**Cost.** A result that is written without its failing sets, as in an outage, counts one set for each finding.
