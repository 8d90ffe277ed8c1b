# A cancellation without effect erased a verdict in an upgrade

Found by an independent model tester.

**How it showed.** `cancel` followed a verdict with a finding from exits of the target. After a kill and an upgrade, the campaign was cancelled, with no
finding.

**Cause.** Such a verdict is searched again, so the campaign counts as running. The fix that keeps cancelled campaigns cancelled then applied the later entry.

**Fix.** A cancellation counts only if the log shows no earlier end.

**Test.** `EndRecordTest.aCancellationAfterAVerdictThatIsSearchedAgainHasNoEffect`.
