# A repeated `submit --key` ignored `--target-version`

- **Found by:** an independent model tester.
- **How it showed:** `wait` gave the old build's `no-bug` for a new build. A second tester found the same.
- **Cause:** only a resume compared the version.
- **Fix:** every submission of a known key does.
- **Test:** `ReportAcceptanceTest.aRepeatedKeyWithAnotherTargetVersionIsRefused`.
- **Cost:** none.
