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
