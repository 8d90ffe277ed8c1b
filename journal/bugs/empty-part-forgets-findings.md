# A part without injection points forgot its open findings

- **Found by:** an independent model tester of 0.6.0, by reading.
- **Symptom:** With a sample that reaches no fault in a flow, the night passed with a warning, and the next one knew nothing.
- **Cause:** The part was left out of the plan.
- **Fix:** It runs on the requests of its open findings too. If those reach no point either, no set can fail. The plan then depends on the baseline, so a resume needs the same one.
- **Test:** `PartChainTest.partWithoutPointsInTheSampleStillTestsItsOpenFindings`.
