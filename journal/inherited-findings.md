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

## What remains

The failed attempts in a log of format 6 or earlier cannot be attributed. A snapshot holds their result, so this affects only an embedded log, and the entries
after the last snapshot of a killed cluster. A notice says so. Replaying the old results on the new search could guess the experiment of a task id, but a wrong
guess would publish a finding that does not replay, so that was not built. The test is marked as an expected failure.
