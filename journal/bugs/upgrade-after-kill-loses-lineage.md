# An upgrade of killed coordinators loses lineage and predicted sets (open)

- **Found by** a model developer, while fixing `upgrade-after-kill-drops-campaigns`.
- **Symptom:** a campaign that a release before 0.4.0 ended after its last snapshot needs a new search before `export`.
- **Cause:** those releases logged only the inputs of their search. The failing sets existed in memory, and a solver answer does not name its job.
- **Test:** `ClusterKnownIssuesIT.upgradeOfAKilledCoordinatorKeepsTheFailingSetsOfAVerdict`, which is expected to fail.
- **Tried:** a build that applies the old entries to the current search, on the four such campaigns of each release's fixture. For 0.1.0 and 0.2.0, three of
  four lost their verdicts and most experiments (6 of 114 and 1 of 110 stayed in the largest). For 0.3.0, all four kept their stop reasons and counts.
- **Why that is not used for 0.3.0:** the search has changed since, and nothing shows whether a logged answer belongs to the job that now has its task id. A
  mismatch would give wrong failing sets under a complete verdict. See [upgrades.md](../upgrades.md) for the other options.
- **To avoid it:** start the killed coordinators with the old release, and stop them with `cluster down`. The `stopped` fixtures of `StoredCoordinatorIT` were written that way.
