# An obsolete request failed every night, without a cause or a remedy

- **Found by:** an independent model tester.
- **Symptom:** The user of an old finding was deleted. Each night exited with 3; on a cluster, after an hour.
- **Cause:** The rerun had no answer, and the client waited for a stalled campaign. The first fix, exit code 0, also passed a request that a new defect breaks.
- **Fix:** The night exits with 3, gives the cause, and names an id whose acceptance [declares the request obsolete](../baseline-reruns.md). A stalled rerun is cancelled.
- **Test:** `EarlierFindingsTest.requestThatFailsWithoutFaultsFailsTheBuildUntilItIsDeclaredObsolete`, `EntryServicesIT.findingWhoseRequestCannotBeSentIsClosedAndOneWhoseRequestFailsIsNot`.
- **Cost:** The tester expected exit code 0 at once. ldfi cannot tell the two systems apart, so a correct one needs that entry for one night.
