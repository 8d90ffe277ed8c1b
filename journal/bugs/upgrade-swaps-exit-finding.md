# An upgrade replaced a published exit with an unconfirmed one

- **Found by:** an independent model tester.
- **Symptom:** After a clean upgrade, `status` had `crash:audit.0`, which awaited its confirmation, in place of the published `crash:billing.0`.
- **Cause:** All runs without an answer have one reason and no digest, and [each repeat confirmed the smallest](upgrade-invents-exit-finding.md). A search that exhausts the heap used the same rule.
- **Fix:** The history names the experiment of such a result. A snapshot before format 7 does not, so there an exit is kept if no subset has failed and [a repeat may belong to it](upgrade-lists-non-minimal-exit.md).
- **Test:** `UpgradedFindingsTest.anExitThatAwaitsItsConfirmationDoesNotReplaceAConfirmedOne` and `anExitIsKeptFromASnapshotOfFormat6`.
- **Cost:** After an upgrade from 0.6.0, an exit can be listed before its confirmation. It has failed in three fresh processes, and is dropped if the new search finds a failing subset.
