# An upgrade of a killed cluster lost a finding whose target gave no answer

- **Found by:** `UpgradedFindingsTest`.
- **Symptom:** A running campaign of 0.6.0 lacked that finding and its experiment after the upgrade, and a cancellation made the loss final.
- **Cause:** Before format 7 a failed attempt names only a task id, which only the old search can resolve.
- **Fix:** The coordinator refuses such a log and leaves it unchanged. A start and a stop of the old release write a snapshot with the result. [inherited-findings.md](../inherited-findings.md) has the options.
- **Test:** `LossyUpgradeIT.aFindingWithoutAnAnswerIsKeptOrItsLogIsRefused` on a data directory of 0.6.0, and `UpgradedFindingsTest.everyUpgradeFromFormat6ThatWouldLoseAResultIsIdentified`.
- **Cost:** That upgrade needs the old release once more, or `--allow-lossy-upgrade`.
