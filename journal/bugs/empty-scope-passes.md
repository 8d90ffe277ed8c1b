# `submit` and `wait` gave `no-bug` for a scope without an injection point

- **Found by:** an independent model tester.
- **How it showed:** a misspelled `--include` passed a defective target.
- **Cause:** only the client that exports a result checked the scope.
- **Fix:** `ScopeCheck` decides it in the search, from the injection points that runs reached. The state machine ends such a campaign as
  `incomplete` and `untested`; `run`, `wait` and `export` exit with 2.
- **Test:** `EmptyScopeTest.aScopeThatNoRunReachesGetsNoVerdictDespiteAGuessInIt`.
- **Cost:** a worker collects the points of each passing run. `complete_up_to` stays 0 until a run has reached a point.
