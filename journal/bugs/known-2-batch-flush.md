# The call of every sixth request got no faults

- **Found by** an independent model tester.
- **How it showed.** PASS with a warning, for a shop whose flush is unguarded.
- **Cause.** A baseline had four requests, and a call that came later only added a notice.
- **Fix.** Such a call, or a fault that never fires, extends the baselines to 128 requests. Each request that is the first to make a call becomes a phase, in which every fault set runs. A call that no baseline repeats is a coverage gap.
- **Test.** `CoverageIT.callOfEverySixthRequestIsFoundAndReplays`.
- **Cost.** For such a system, one restart of the search, the longer baselines, and a restart for each run of that phase.
- **Notes.** A call that needs more requests than any process serves in the campaign stays unseen.
