# An upgrade of killed coordinators loses lineage and predicted sets

- **Found by** a model developer, while fixing `upgrade-after-kill-drops-campaigns`.
- **Symptom:** a campaign that a release before 0.4.0 ended after its last snapshot needs a new search before `export`.
- **Cause:** those releases logged only the inputs of their search. The failing sets existed in memory, and a solver answer does not name its job.
- **Fix:** `TrialUpgrade` replays such a log in a temporary directory, and the coordinator refuses to start if a campaign would lose anything. The loss needs `--allow-lossy-upgrade`.
- **Test:** `LossyUpgradeIT`.
- **Tried:** a build that applies the old entries to the current search, on the four such campaigns of each release's fixture. For 0.1.0 and 0.2.0, three of
  four lost their verdicts and most experiments (6 of 114 and 1 of 110 stayed in the largest). For 0.3.0, all four kept their stop reasons and counts.
- **Why that is not used for 0.3.0:** the search has changed since, and nothing shows whether a logged answer belongs to the job that now has its task id. A
  mismatch would give wrong failing sets under a complete verdict. See [upgrades.md](../upgrades.md) for the other options.
- **To avoid it:** start the killed coordinators with the old release, and stop them with `cluster down`. The `stopped` fixtures of `StoredCoordinatorIT` were written that way.

## Deriving the sets from the experiments

This fixes the whole-run search, which has no lineage graph and runs every minimal failing set. A verdict without a solver job or a probe comes from it, and
`ReconstructedResult` takes the minimal failed runs as its answer. That needs one group of requests, or real services, which share no run between requests.

- **Test:** `EndRecordTest.aVerdictOfTheWholeRunSearchKeepsEveryFailingSet`, and its 100 simulated logs.
- **Checked:** killed clusters of the three releases, each with a registered command, mesh and set of services. All nine exports equal those of the old release
  in their verdicts, findings, failing sets, counts and promises, with no worker running.

| it fails for | why |
| --- | --- |
| The guarded and the inferred search | Most sets never ran, and today's search cannot derive them from the stored runs: on example.yaml at k=2, it needed 18, 9 and 15 experiments beyond the 105, 110 and 105 of the three releases. |
| A simulation with several requests | A run may stand for other requests, which only its observation shows, in the old search's encoding. |
| A finding from repeated exits | The failed attempts name a task id, and no experiment. |
