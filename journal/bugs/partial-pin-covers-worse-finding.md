# A pin from an incomplete night covered every larger set

Found by an independent model tester of 0.6.0.

**How it showed.** A finding that was accepted from a night with a budget, or from a rerun, stayed accepted when further sets failed.

**Cause.** Sets above the `known_size` of the pin were not compared.

**Fix.** They are unproven, which gives `unknown` and exit code 3. A complete baseline that started before the pinned campaign decides them, and later nights inherit its profile. Any baseline can show that the finding is worse.

**Cost.** An unchanged system exits with 3 until the finding is accepted again. `UpgradedNightsTest.incompleteFirstNightKeepsTheFormerIdForTheRestOfASplitFinding` relied on the bug, and now accepts again.

**Test.** `PinnedSetsTest.pinOfARerunCoversOnlyTheSetsOfACompleteNightBeforeIt`.
