# A verdict over two builds beside an overdue worker (refuted)

- **Lead:** a model read in the docs that a verdict does not wait for the version of a worker whose task is far overdue.
- **Result:** that is so, but the verdict covers one build. Every counted run shows its worker's version, so an unchecked worker has contributed none, and its late
  result is refused. The result names the version and that worker.
- **Limit:** if only that worker has a new build, the verdict is about the old one, as it is if that worker is down. With `--target-version` there is then no verdict.
  Waiting would let one hung worker withhold every verdict; see [control-runs.md](../control-runs.md).
- **Tests:** `BrokenMachineTest.anOverdueWorkerWithAnotherVersionContributesNoResultToTheVerdict` and `noVerdictIsIssuedIfOnlyAnOverdueWorkerHasTheChosenVersion`.
