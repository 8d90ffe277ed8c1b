# A campaign on one flow resolved the findings of another

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** `--flow browse --baseline PLAY` printed `1 resolved` on an unchanged mesh.
- **Cause:** An undivided baseline was taken without a comparison of the flows.
- **Fix:** `PartBaselines` pairs every layout, and warns of the open findings of another flow.
- **Test:** `PartChainTest.otherFlowResolvesNoFinding`.
