# A rolling upgrade under load left the cluster down

- **Found by:** an independent model tester of [the refusal of a killed coordinator's log](upgrade-loses-unanswered-finding.md), which had caused it.
- **Symptom:** Three coordinators of 0.6.0 each wrote a snapshot on SIGTERM, and the new release refused their logs.
- **Cause:** A busy log has entries after that snapshot: those that are applied while it is written, and those that a leader without a majority never commits.
- **Fix:** The trial accepts a log whose committed entries end within 10 s of cluster time after its snapshot. No earlier release takes longer to exit, and none records that it stopped cleanly.
- **Test:** `UpgradedFindingsTest.onlyALogThatEndsSoonAfterASnapshotMayBeOfACleanStop` and `LossyUpgradeIT.aFindingWithoutAnAnswerIsKeptOrItsLogIsRefused`.
- **Cost:** A result without an answer from those 10 s is still missing after the upgrade, with a notice, until the new search finds it again. If it was only the confirmation of an exit in the snapshot, the finding stays.
