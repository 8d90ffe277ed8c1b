# `replay` on a changed mesh reported an unfixed defect as gone

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** `NOT REPRODUCED`, while another flow still failed, or with the default service delay in place of the campaign's.
- **Cause:** It took the first part with the id, and of the campaign's options only the flow.
- **Fix:** On a named target it tries the parts until one reproduces the finding, with the campaign's `--service-delay`.
- **Test:** `PartViewsTest.replayReproducesAFindingThatAnyPartStillHas`, `.replayOnANamedMeshKeepsTheServiceDelay`.
