# Findings of 0.2.0 with plain evidence did not replay

- **Found by** an independent model tester.
- **Symptom:** `replay` answered NOT REPRODUCED, as for a fixed bug, on an unchanged mesh.
- **Cause:** The emulator's plain evidence had changed, and `replay` compared reason and digest whichever release stored them.
- **Fix:** For a finding of an earlier release on its pinned mesh, it compares the outcome. Mesh, seed, request and faults are equal, so only ldfi's own wording can differ.
- **Test:** `UpgradedNightsTest.findingsWithThePlainEvidenceOfAnEarlierReleaseReplay`.
- **Cost:** Such a replay prints no diagnosis if the digest differs.
