# The top reports did not say why an accepted finding fails the build

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** Exit code 1 with `0 new`, and no word of the expired entry.
- **Cause:** The combined result copied only warnings and counts.
- **Fix:** It also has each entry that does not apply, and each finding that still fails.
- **Test:** `PartChainTest.topReportsSayWhyAnAcceptedFindingFailsTheBuild`.
