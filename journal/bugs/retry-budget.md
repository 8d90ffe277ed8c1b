# A spent retry budget left a correct system without a verdict

- **Found by:** an independent model tester.
- **Symptom:** ldfi's own repeats spent the budget.
- **Cause:** A failure on used processes counted if a request without faults passed there.
- **Fix:** New systems get as many requests, with at most one run with faults. If none fails, 44 passes on new systems refute the failure.
- **Test:** `PassEvidenceIT.aFailureThatOtherRunsExplainLeavesAPass` (`retry_budget`, `rate_limit`).
- **Cost:** 47 restarts for such a set. A defect that needs the faults of several requests is named in the verdict, and is no finding.
