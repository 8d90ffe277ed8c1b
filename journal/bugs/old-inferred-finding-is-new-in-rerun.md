# The rerun of an inferred finding of 0.3.0 was `new`

Found by an independent model tester.

**How it showed.** The first night after the upgrade had a smaller `--max-faults`. The rerun of the accepted finding gave exit code 1.

**Cause.** A rerun succeeded a finding only if it had that id as a former id. No single run has an id of the inferred search.

**Fix.** An equal experiment, evidence digest and reason are enough.

**Test.** `FormerInferredIdsTest`.
