# A correct mesh was refused as having no injection points

- **Found by:** an independent model tester.
- **How it showed:** exit code 2 after a complete guarded search with `--audit 0`.
- **Cause:** the client took a campaign without a faulted experiment for an empty scope, but probes have no faults.
- **Fix:** `ScopeCheck` decides it in the search, from the injection points that runs reached. If none has when the strategy ends, the
  request classes run without faults until one does.
- **Test:** `ProbedScopeTest`.
- **Cost:** at most one more experiment for each seed and request class.
