# A change of the leader gave `mixed-versions`

Found by an independent model tester.

**How it showed.** With the cluster directory beside a services file without `build_id`, killing the leader ended the campaign.

**Cause.** Ratis rewrites `raft-meta.conf`, which counted as nearby configuration.

**Fix.** `CodeFiles` skips that name. Skipping cluster directories would miss a `--data-dir`, and a service's own `cluster.json` would hide its code.

**Test.** `BuildWatchTest.onlyAChangeToAnInputIsAnotherBuild`.
