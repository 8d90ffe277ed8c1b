# A baseline turned a refused scope into a pass

- **Found by:** an independent model tester.
- **How it showed:** after a rename, the nightly run passed and resolved a live defect.
- **Cause:** any experiment with faults counted as proof of an injection point, also a guess of the warm start that met none.
- **Fix:** `ScopeCheck` decides it in the search, from the injection points that runs reached.
- **Test:** `EmptyScopeTest.aScopeThatNoRunReachesGetsNoVerdictDespiteAGuessInIt`.
- **Cost:** see [empty-scope-passes.md](empty-scope-passes.md).
