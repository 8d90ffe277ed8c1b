# The night of a company

## The questions

`ldfi mesh generate --flows 50 --services 1000` has 210 parts, whose solver needs more than one machine's cores.

1. Does its night complete in three hours on 200 workers, and in one on 1,000?
2. How many rounds and experiments does its largest flow need?
3. Do merge checks take under five minutes beside a night, when the solver has cores of its own?

## The experiments of one flow

`CampaignBenchmark company.yaml --flow flow20 --injection-only --audit 30`, in lock step. The flow has 2,172 points, two seeds and four parts. Three hours of 200 workers buy 43,000 worker s
for each flow, with the largest and the ten searches for three faults.

| change, on 4 workers with the packer of 0.5.0 | worker s of all parts |
| --- | --- |
| The parts in the order of their sizes | 39,000 |
| `pairs` first, so that the three zones only confirm and audit | 34,300 |
| That, and one job that fills 8 packs for each seed, with ten times the rejections and 36 s of timeouts | 29,700 |

| `pairs` alone, on 10 workers with the later packer | experiments | rounds | worker s |
| --- | --- | --- | --- |
| Four waves a round, from 8 jobs, spread evenly | 524 | 8 | 32,500 |
| 30 packs for each seed, from two jobs (1) | 340 | 9 | 25,300 |
| 15 packs, from one job (1) | 280 | 8 | 22,500 |
| 8 packs (1) | 253 | 10 | 21,500 |
| 4 packs (1) | 237 | 14 | 20,900 |
| 8 packs | 282 | 11 | 22,600 |
| One wave, at least 16 packs in all and one for 3,000 states, half of them spread | 296 | 12 | 24,000 |

(1) With speculation, four times the rejections, twice the spans and 18 s of timeouts. That saves 5% for 60% more solver time; only the speculation was kept.

Lock step hides that a round waits for its slowest pack, which on the largest flow took 150 s against a usual 60 s. Speculation also predicts each pack's time, so that a round can leave it behind.
On the simulated clock of `RoundBenchmark`, one run each:

| seconds, and runs | `pairs` on 20 workers | playback.yaml on 50 | playback.yaml on 100 |
| --- | --- | --- | --- |
| The last row above | 1,637; 425 | 529; 460 | 349; 564 |
| With speculation | 1,442; 395 | 457; 458 | 339; 588 |
| **Chosen** without probes, from 16 workers on: that, with the witnesses spread over all packs | 1,373; 400 | 453; 461 | 310; 590 |

In lock step, four waves a round took playback.yaml 1,609, 666 and 435 s on 10, 50 and 100 workers, and one wave 1,339, 432 and 319 s.

About 14,000 s of `pairs` are the two runs that confirm each of 88 findings, most of which wait for every timeout behind a partition. Promise 2 needs them.

An earlier try had found that starting with the largest part cost more. Since then a round with few workers has become short, and witnesses avoid service-wide faults.

### What failed

**The rules of other flows**, again. With the alternatives of two earlier flows, `pairs` of flow24 took 307 experiments against 242 without; with those of three, flow25 took 273 against 256.
Most runs show routes, which no other flow has, and a first round that trusts a lineage runs one request and not eight.

## The whole night

All 210 parts as one `ldfi run`, cold, without probes, on virtual machines: three for the coordinators, and 104 cores for the workers. A worker is a slot here; 200 of them ran in 100 processes.
On 200, an experiment took a sixth of its 36 s, and so did the target's timeouts. The solver ran at its real speed, so six times the duration is an upper bound. Each row is one run.

| commit | workers | seconds | at full price | experiments | findings | coordinator's peak |
| --- | --- | --- | --- | --- | --- | --- |
| 01722abc | 200 | 1,749 | at most 2 h 55 | 21,026 | 5,602 | 4.4 GB |
| c70dd64a | 200 | **1,503** | **at most 2 h 31** | 20,435 | 5,602 | 4.3 GB |

The answers of these runs have equal digests in all 210 parts. `ldfi exhaustive` agrees on two zone parts, of flow1 and flow20; it did not finish a `pairs` part.

In the first run, half of the parts had ended after 1,587 s and 90% after 1,708 s. The largest part, `pairs` of flow0 with 33,682 points, ended after 945 s, 19 rounds and 1,343 experiments.
Spread evenly, the experiments need 1,382 s and the jobs 107 s, of which that part has 46%. The slots waited for the target 77.1% of the time, computed 6.7%, were off CPU 5.4%, transferred 1.1%
and were idle 9.7%. The leader sent 4.3 GB and the followers 11.3 GB.

| what the experiments were for | runs | slot s |
| --- | --- | --- |
| Confirming findings | 12,309 | 158,273 |
| Lineage | 11,049 | 92,336 |
| Audits | 3,929 | 25,848 |

A first run on 1,000 slots (89aa4e7e) was stopped after 26 minutes with 54 parts. It used 73% of the slots, and 63% at its end: workers with a full heap halved their slots while they kept the lineage
of idle campaigns, and slots were reserved for parts that had nothing to run. Since c70dd64a a worker unloads idle campaigns first, and parts reserve nothing.

On c70dd64a, 1,000 slots in 50 processes at the full 36 s had ended 128 parts, with 33 of the 50 `pairs`, when the run was stopped after 37 minutes. The largest part took 27 min 33 s.
So **the night on 1,000 workers has not been completed**, and its hour is unconfirmed.

Beside a night on 89aa4e7e, 18 of 20 merge checks took under five minutes, and the slowest 5 min 35 s.

### What stands in the way

The second run's slots were idle for only 3.1% of the time and waited for the target 84.9%. So the night is bound by its experiments, and in the first run 57% of their time confirmed findings.
`ldfi run` polls the status of all parts with their findings, about 1 MB/s.
`ldfi submit` cannot take this night at once, because it exceeds the limit of 100 running campaigns. A thousand worker processes were not run.
