# A late result of a worker that was left out retracted a verdict

- **Found by:** an independent model tester.
- **How it showed:** a build without a `version` reconnected after the verdict, which became `nondeterministic`.
- **Cause:** after the end, only a version that was present was compared.
- **Fix:** `TargetChecks.hasOtherBuild` compares the version and checksums of a late pass, or of a late failure's control run.
- **Test:** `ReportAcceptanceTest.aLateResultOfABuildWithoutTheExpectedVersionIsRefused`.
- **Cost:** none.
