# The search after a rerun sent probes despite `--no-probes`

Found by an independent model tester.

**How it showed.** A target received probes on a night whose rerun had missed a fault.

**Cause.** `ClusterRerunner` built the search's options with defaults for the probes and the audit's time budget.

**Fix.** It copies both.

**Test.** `NoProbesTest.searchThatFollowsARerunSendsNoProbe`.
