# Findings across a change of the search version

## Problem

A new search version starts a running campaign's search again. Until it had repeated the confirmations, the status had no findings, so a
cancellation, a budget or `ldfi report` wrote a result without them.

## Options

| option | result |
| --- | --- |
| Ignore a stop until the findings are confirmed again. | Not built. It needs workers, which `report` lacks, and a budget must hold. |
| Log each finding when it is published. | Not built. It does nothing for the logs that exist. |
| Take the findings from the final status, or reconstruct them from the results. | Chosen. `ReconstructedResult` already did the second for logs without end records. |

An inherited finding is listed until the new search has the same id or representative, or is complete up to its size. That is the rule for the findings
of a replaced strategy, so both use `Finding.mergeFindings`. `complete_up_to` is not inherited: it says that the export has every failing set of that
size, and those sets are in the old search's format.

## What the test found

`UpgradedFindingsTest` upgrades after every entry of a log, and requires all the ids that were published by then and no id that the finished campaign lacks.
Reconstruction alone was not enough:

- The inferred search refines a cause with its model. Its plans are logged as answers and have kept their format, so `ModelCauses` reads them.
- A discovery that restarts the search withdraws findings and reuses task ids. Another version now follows those restarts.
- A target that exits gives failed attempts and no result. They named only a task id, so since format 7 they name their experiment.

## Failed attempts before format 7

The failed attempts in a log of format 6 or earlier cannot be attributed. A snapshot holds their result, so this affects only an embedded log, and the entries
after the last snapshot of a killed cluster.

**Tried: take the experiment of a task id from the new search.** Such an attempt holds only that id, the worker and the target's message. One target command, which exits under three pairs of faults, ran under 0.6.0 and under 0.7.0 with two workers.
Both ran the same 115 experiments, but under other ids:

| search | task ids of 124 that differ between the logs | the three exits in 0.6.0 | in 0.7.0 |
| --- | --- | --- | --- |
| `whole-run` | 106 | 74, 81, 87 | 73, 80, 86 |
| `inferred` | 10, including the six that 0.6.0 does not name | 75, 82, 88 | 75, 82, 88 |

So the first would have published three wrong sets, and the second matched only in this small case; the confirmations had other ids in both. The test would pass all the same, because its old log comes from the current search. A guess is
safe only once it has run, which is what the new search does. No sound fix exists without the old search's code.

Two further ways were considered, and the second was built.

| option | result |
| --- | --- |
| Eliminate: of the candidates of a complete size, those without a result are the unanswered ones. | Not built. It holds only for the whole-run search and only for complete sizes. Within a size, a set that has not run yet looks the same. |
| Let the old search resolve the ids. | Chosen. The operator has that release, and its snapshot holds the results. `TrialUpgrade` replays the entries after the snapshot if one has such an attempt, and the coordinator refuses the log if a task has three. The test upgrades after every entry, and the check fires exactly when an experiment or a finding would be lost. It exempts [the seconds of a clean stop](bugs/clean-stop-refuses-upgrade.md). |

An embedded log is never changed: `report` reads a copy, and a resume of a target command moves the log to `earlier-1`. But the result that `report` writes lacks the finding, with a notice, and so does a cluster
after `--allow-lossy-upgrade`. The test of those stays an expected failure.

**Fixed: a confirmation after the snapshot.** If the snapshot has an exit's first result, its experiment is known. Each later task with three failed attempts now counts as
[a repeat that may belong to it](bugs/upgrade-lists-non-minimal-exit.md), so that finding stays (`UpgradedFindingsTest.anExitInASnapshotIsKeptIfItsConfirmationIsInALogOfFormat6`).

**Why the rest has no fix in the new release.** What remains is an exit whose first attempt is in no snapshot. Its fault set then occurs nowhere in the stored bytes: the attempts hold a task id, and no other entry of a
running campaign holds an experiment without a result. The set is a function of the log and of the old search's code, or else is known once the target has run again. `ldfi report` and a cancellation may run no target, so they would need
the search of each earlier release. The refusal uses exactly that, from the operator's installation. Refusing in the 10 s of a clean stop too was built, and [kept a rolling upgrade down](bugs/clean-stop-refuses-upgrade.md).

One more case is open by reading. If an experiment first ran two versions ago, and the version in between changed its reason and confirmed it, its repeats match no counted run.
