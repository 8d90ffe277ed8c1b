# One model for `min_workers`

## Problem

`Membership` kept a count of departures, the size of the fleet at the first of them, and one correction for a replacement that preceded it. Three more orders of
the same events gave wrong values.

## Model

`Fleet` folds four events over three numbers: the members, the expected workers and the departures.

| event | members | expected | departures |
| --- | --- | --- | --- |
| loss: an eviction, or a stop that is no departure | -1 | | |
| departure | -1 | -1 | +1, up to half of the configured value |
| join, while a worker is missing | +1 | | |
| any other join, or a departed worker's return | +1 | +1 | -1, down to 0 |

`min_workers` is the configured value less the departures, at most the expected workers, and at least half of the configured value. An eviction is logged
about 8 s after the failure, so it is inserted at its worker's last poll, and the last minute is folded again. The result then does not depend on whether a replacement
joins before or after the eviction.

## Options

| option | result |
| --- | --- |
| One more correction for each order. | That is how 0.6.0 came about. |
| Count vacancies in place of expected workers. | Rejected on paper. A new leader knows only a lower bound of the last poll, so the first joins of a young cluster would fill the vacancy, and `min_workers` could exceed the fleet. |
| Let only workers below the configured number lower it. | The log does not know that number, and the manual promises that each departure counts. |

`MembershipTest` compares the model with an observer who sees each kill at once, on 2,000 seeded sequences of 60 joins, kills, stops, departures, restarts,
restores and snapshots.
