# An upgrade published unconfirmed exits as findings

Found by an independent model tester of the fix that keeps findings through an upgrade, which had caused it.

**How it showed.** A campaign of 0.6.0 with 3 findings had 8 after the upgrade. Two were packs that contain a published set.

**Cause.** A history has no experiment for a repeated run, so `ReconstructedResult` matched repeats by reason and digest. All exits with one code share those, and each has a cause of its own.

**Fix.** Each repeat confirms one finding, the smallest first. A run without an answer confirms none if a subset of its faults has failed. That could pick another exit than the confirmed one, and so
[lost a finding](upgrade-swaps-exit-finding.md).

**Test.** `UpgradedFindingsTest.aPackThatExitsBecomesNoFinding`.
