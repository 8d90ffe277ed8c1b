# A set that lost its spans was listed under an unrelated violation

- **Found by** an independent model tester.
- **Symptom:** A fault that failed only the telemetry export was counted for a finding of the request.
- **Cause:** Its predicted cause, traced through spans that the run loses, equalled that of the request's own call. Another set confirmed that cause, so it never ran.
- **Fix:** The cause of a telemetry step holds that step and every endpoint on its path. So the set has a group of its own, runs, and moves to the cause of its run.
- **Test:** `DistinctDefectsTest.setThatLosesItsSpansIsListedUnderTheFindingOfItsRun`.
- **Cost:** Each such set runs. Findings inside a telemetry step's callees have new ids.
