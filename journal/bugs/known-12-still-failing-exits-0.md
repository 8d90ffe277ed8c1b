# STILL FAILING passed the build

- **Found by** an independent model tester.
- **Symptom:** The exit code was 0, and junit.xml had no failure.
- **Cause:** Both counted only the findings of result.json.
- **Fix:** A failed rerun counts as a finding, and may be accepted by its own id or that of its problem.
- **Test:** `EarlierFindingsTest.findingThatStillFailsFailsTheBuildUnlessItIsAccepted`, `ClusterRerunIT`.
- **Cost:** Reruns of registered targets are [campaigns on the cluster](../baseline-reruns.md).
