# The main job on the meshes where it stalls

## The questions

A campaign that keeps 200 cores busy for half an hour takes three hours on 32, so one machine cannot answer these for 25 meshes.

1. Which meshes miss 30 minutes at full size, before and after the changes, and do their runs or their solver jobs set the time?
2. Where does the time of a hard mesh go on 200 real workers, with the leader and the log, which `RoundBenchmark` omits?
3. Which listing holds the meshes that need 20,000 to 100,000 CPU s, and do they end at all?
4. Do tens of thousands of new differential cases agree after the changes? They take two hours on the cores that are free here.
5. Why does linkedin-parseq repeat its whole listing of witnesses? Its first one starts only after 10,000 CPU s or more.

## The method

Every campaign has three faults, no probes and 36 s an experiment, and each figure is **one run**. *Before* is 40ddd63c and *after* is cecfed4e; later commits changed only when an audit opens, and `explain`.
*Simulated* is `RoundBenchmark` with 200 workers. The others are real clusters, timed by `measure.py --timeline`, on virtual machines whose processors differ by up to 2x. Some had 192 to 200 slots on fewer
than 200 cores, so a miss there does not show a miss on 200. The solver was tuned on seed 11.

## The four patterns, at twice their first size

| pattern | before | after | limit | how the limit was counted | each change's own gain |
| --- | --- | --- | --- | --- | --- |
| `missing-timeouts 60` | 7,347 s | 3,674 s | 3,673 s | The first run, and one timeout | [slow-runs.md](slow-runs.md) |
| `nested-breakers 12` | No result in 700 s of 8 cores | 539 s | 312 s | The runs of an earlier campaign, spread evenly | [work-meter.md](work-meter.md) |
| `nested-breakers 28 --fanout 6` | Not run | 2,546 s | about 1,400 s | An estimate there | The same |
| `lost-evidence 16` | One fault complete after 2,463 s | 267 s | 144 s | Four dependent runs | [shared-incomplete-runs.md](shared-incomplete-runs.md) |
| `idempotent-jobs 6` | 580 s, 2,275 CPU s | 588 s, 525 CPU s | 300 s | The first run, and four of 66 s | [guarded-writes.md](guarded-writes.md) |

playback.yaml took 241 s before and 240 s after. It, `missing-timeouts`, `idempotent-jobs`, game-login and first-night-dubbo have the same digest in both builds. The other large answers were compared with nothing.
The gains on large meshes are in [one-goal.md](one-goal.md), [reached-faults.md](reached-faults.md), [windows-from-none.md](windows-from-none.md) and [packs-by-attributes.md](packs-by-attributes.md).
[Longer jobs](job-lengths.md) gained nothing.

## The architectures, after the changes

The solver was tuned on none of these seeds. The simulated rows were compared with the benchmark's output. Those of clusters are as first written down, and were not compared with logs.

| simulated | s | rounds | experiments | jobs' CPU s |
| --- | --- | --- | --- | --- |
| grpc-scatter | 304 | 7 | 1,035 | 1,146 |
| hystrix-cached | 368 | 7 | 951 | 2,416 |
| meta-tao | 383 | 8 | 1,348 | 3,859 |
| uber-domains | 410 | 8 | 1,463 | 4,130 |
| monzo-ledger | 495 | 7 | 1,849 | 2,961 |
| first-night-dubbo | 539 | 8 | 1,715 | 1,600 |
| finagle-hydration | 542 | 9 | 1,491 | 6,789 |
| wikimedia-render | 574 | 10 | 1,896 | 393 |
| first-night-monolith | 675 | 7 | 1,698 | 373 |
| telecom-billing, unseen | 1,718 | 14 | 2,163 | 4,294 |

| on a cluster | s | cores |
| --- | --- | --- |
| aws-cells | 558 | 200 |
| istio-layered | 932 | 104 |
| first-night-regional | 1,172 | 96 |
| first-night-saga and linkedin-parseq | unfinished after 1,464 and 1,826 | 104 |
| food-delivery, unseen | 810 | 64 |
| telecom-billing, unseen | 1,815 | 72 |
| retail-banking, ride-hailing, video-conferencing and warehouse-logistics, unseen | unfinished after 1,829 or 1,830 | 64 to 72 |

## Where the time goes: first-night-regional, seed 11, on 200 workers with a core each

Before, the campaign was stopped after **1,045 s**, 2,009 experiments and 237 findings, as its last listing was ending and before its last confirmations. After, it completed in **912 s**, with 1,668 experiments and 288 findings.

Its limit is at least 516 s, which its experiments need when spread evenly; fewer might do. Its jobs need 88 s in the same way, beside them.

The shares are of all slots, up to the round's 90%. *Waiting* is for the solver or for other experiments. Transfers took at most 3% of a round, and the disks were busy for at most 2.2% of the time.

| before: round | experiments | jobs' CPU s | start | 50% | 90% | last | computing | target | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 8 | 0 | 0 | 39 | 39 | 39 | 0% | 4% | 96% |
| 2 | 191 | 54 | 39 | 86 | 91 | 142 | 1% | 73% | 23% |
| 3 | 183 | 72 | 97 | 157 | 166 | 179 | 1% | 73% | 25% |
| 4 | 189 | 96 | 175 | 238 | 248 | 282 | 1% | 70% | 28% |
| 5 | 189 | 98 | 255 | 311 | 323 | 331 | 1% | 68% | 30% |
| 6 | 233 | 93 | 330 | 382 | 493 | 591 | 4% | 54% | 39% |
| 7 | 184 | 960 | 401 | 449 | 486 | 540 | 7% | 48% | 40% |
| 8 | 185 | 551 | 443 | 553 | 573 | 600 | 3% | 46% | 50% |
| 9 | 364 | 387 | 580 | 658 | 718 | 729 | 4% | 69% | 27% |

That table ends at 729 s, because I deleted a third of the workers' later logs by mistake. The leader's log shows three listings of size 3 from 779 s on, of 66, 70 and 40 s.

| after: round | experiments | jobs' CPU s | start | 50% | 90% | last | computing | target | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 8 | 0 | 0 | 39 | 39 | 39 | 0% | 4% | 96% |
| 2 | 191 | 48 | 39 | 86 | 91 | 142 | 1% | 74% | 22% |
| 3 | 181 | 59 | 98 | 156 | 165 | 185 | 1% | 75% | 24% |
| 4 | 186 | 40 | 171 | 239 | 248 | 284 | 1% | 66% | 33% |
| 5 | 218 | 36 | 252 | 312 | 334 | 423 | 0% | 64% | 36% |
| 6 | 183 | 204 | 330 | 399 | 416 | 495 | 2% | 61% | 37% |
| 7 | 536 | 310 | 429 | 533 | 640 | 678 | 10% | 60% | 25% |
| 8 | 17 | 177 | 511 | 576 | 669 | 669 | 15% | 45% | 35% |
| 9 | 287 | 2,282 | 585 | 769 | 872 | 912 | 28% | 39% | 22% |
| 10 | 102 | 5,206 | 626 | 769 | 774 | 785 | 20% | 48% | 24% |
| 11 | 44 | 4,131 | 717 | 877 | 881 | 889 | 25% | 43% | 22% |
| 12 | 82 | 3,691 | 830 | 903 | 911 | 912 | 23% | 38% | 33% |

The last run of each round had more work: up to 62 s of timeouts in the target, or it was a confirmation that opened later. No machine was slow, and none failed. The leader applied entries for 51 s in all.

aws-cells, which had never finished, took 558 s with seed 23 on 200 workers. Its experiments need 268 s when spread evenly and its jobs 92 s. From 250 s on its slots computed for 20 to 50% of the time.

## Exactness

On 8c7430eb, 12,660 new differential cases agreed. The two independent checkers agreed on 21,883 new cases, skipped 640 that they do not support, and differed on four:

| case | difference | on 40ddd63c |
| --- | --- | --- |
| `telemetry-76910628` and `telemetry-77150678` of version 2 | A set with `service-delay` that loses its spans is listed under another finding. [Fixed since](bugs/predicted-cause-ignores-lost-spans.md). | The same |
| `counters-77000556` of version 2 | A needless fallback to the whole-run search, [fixed since](bugs/probed-keys-without-probes.md) | The same |
| `counters-77220636` | `formula` passed its work limit, which now counts more, and encoded the diagram. The checker ignores clauses with auxiliary variables. A SAT check accepts the 20 failing sets, and none of them with one fault less. | Agrees |

The first checker needed two changed lines, because `Finding` has other members. These 124 cases took over 40 s, and were not compared (`v1` and `v2` are the checkers, and `f` their mode `features`):

- `v1`: causes-76880758 medium-77360505 telemetry-77450687 telemetry-77920794 wide-76400987 wide-77120860 wide-77130815 wide-77440905 wide-77450684 wide-77610877 wide-78240814
- `v1f`: causes-76500514 classes-76980583 counters-76420576 counters-77060591 counters-77140601 counters-77380501 counters-77700501 counters-78260546 small-76500530 small-77620525
- `v2`: classes-76430599 classes-76520564 classes-76600569 classes-76600594 classes-76990524 classes-76990544 classes-76990564 classes-77000509 classes-77000514 classes-77150549
  classes-77160539 classes-77230584 classes-77230589 classes-77390544 classes-77390599 classes-77390634 classes-77400514 classes-77470569 classes-77480504 classes-77480559 classes-77640534
  classes-77720579 classes-77950619 classes-77960599 classes-78030504 classes-78040519 classes-78280509 classes-78280519 counters-76430556 counters-76440551 counters-77080546
  counters-77320671 counters-77470531 counters-77470561 counters-77470566 races-76440527 races-76440587 races-76520597 races-76590562 races-76600567 races-76600597 races-76920517
  races-76990572 races-77000537 races-77070662 races-77150627 races-77150647 races-77160562 races-77240597 races-77310502 races-77320507 races-77470567 races-77630542 races-78280587
  small-76520520 small-76920600 small-77000540 small-77080595 small-77150640 small-77240535 small-77400515 small-77710535 small-77720580 small-77950535 small-77960595 small-78030585
  small-78040555 small-78270515 small-78280565 telemetry-76590503 telemetry-76910508 telemetry-77230588 telemetry-77240568 telemetry-77310573 telemetry-77400593 telemetry-77480528
  telemetry-77630503 telemetry-77710538 telemetry-77710563 telemetry-78040553
- `v2f`: counters-76450531 counters-77090557 counters-77330515 counters-77410522 counters-77490529 races-76450583 races-77010500 races-77010560 races-77090522 races-77170511 races-77490524
  races-77730542 races-77730548 races-78290525 small-76530516 small-76610535 small-76930551 small-77170512 small-77170566 small-77490510 small-77730528 small-77970594 small-78050553

The [check before the release](exactness-before-0.7.0.md) repeats this on a later build, and undoes one change.

## The targets

| target | measured | |
| --- | --- | --- |
| Each pattern is within twice its limit. | 1.0, 1.7 and 1.8, 1.9, and 1.96 times. The limits of `nested-breakers` count runs that may not all be necessary. | met, by those limits |
| A failure of one fault is a finding within three rounds. | `missing-timeouts` has it after 111 s. `nested-breakers 12` has 15 such findings, and round 3 opened 14 confirmations. The other two patterns have none. | met for the first finding; not shown for all |
| No job holds up a round for over 10 s while workers are idle. | 16 CPU s on aws-cells, and 10.6 on first-night-regional | **missed** |
| All fourteen architectures complete in 30 minutes. | Twelve do. linkedin-parseq and first-night-saga did not on 104 cores; the latter was stopped after 24 minutes. | **missed** |
| Five of six unseen meshes do, plus their longest timeout. | Two do, on 64 and 72 cores. None ran on 200. | **missed** |

## What stands in the way

- **The listings of size 3.** Four of the six unseen meshes had used 28,000 to 46,000 CPU s when 30 minutes on 64 to 72 cores ended, and first-night-saga 40,000 after 20 of its 24 minutes. How much they need is unknown.
- **Repeated listings.** linkedin-parseq used 106,000 CPU s, nearly all in three listings of witnesses with 168,000, 155,000 and over 120,000 jobs. Each later one should search only the deferred families. Those
  [pass their memory limit](bugs/deferred-families-dropped.md). aws-cells spent 10,000 of its 18,300 CPU s on early enumerations that the last one repeated.
- **Planning jobs still pass 10 s while workers are idle:** up to 16 CPU s on aws-cells, and 10.6 on first-night-regional. The packer has no work limit.
- **Long timeouts.** telecom-billing needs only 7,500 CPU s, but 14 rounds of runs with timeouts of up to two minutes.
- Sizes 2 and 3 each have their own last rounds, and the findings of size 3 are confirmed after them.
