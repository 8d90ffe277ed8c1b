# The memory of a worker

## Problem

With twenty campaigns at once on 200 workers of one core and 4 GiB, live workers fell to 123, and 18 campaigns ended degraded. A mesh of
1,000 services caused 94 evictions. Five local workers reproduced the evictions. Their collector logs and heap histograms showed three causes:

1. The serial collector stops the process for 3 to 6 ms for each live MiB, and each growth of the heap by 20% took another full
   collection. A worker loses its leases after 2 s, and is evicted after 8 s. The memory governor never acted: the heap was at most 66% full.
2. Every worker kept the bounds and an idle workspace of every campaign until it ended. Bounds and their witnesses were half of the heap.
3. `RuleCache` assumed 1,000 bytes for a rule's bounds. On the large mesh the mean was over 5,000, so one job could hold over 500 MiB.

## Options

Realistic seeds 9001 to 9020 at once, k=3, `--pack on`, no delay. Five workers with `--memory-mib 4096`, each pinned to one core of a shared
machine. One run each; the ranges are over the workers.

| design | length of the run | longest pause | time paused | evictions | verdicts | peak RSS |
| --- | --- | --- | --- | --- | --- | --- |
| serial collector | 300 s | 6.1 to 12.4 s | 35 to 50% | 4 | 10 | 2.5 GiB |
| G1 alone | 300 s | 0.4 to 1.0 s | 14 to 23% | 0; three workers ran short of memory | 11 | 3.1 GiB |
| **G1, soft references, weighed bounds** | 560 s | 0.4 to 0.5 s | 23 to 27% | 0; none ran short | 14 | 3.1 GiB |

The bytes in one generation of `RuleCache`, in embedded runs; wall time (time paused):

| run | 5,000 entries, the minimum | 64 MiB | 172 MiB | no limit |
| --- | --- | --- | --- | --- |
| seed 9004, k=2, one core, G1 | 78 s (3) | | 89 s (18) | 80 s (17) |
| seed 9013, k=2, one core, G1 | 108 s (4) | | 120 s (32) | 130 s (34) |
| seed 9011, k=3, three cores, parallel collector | | 75 s (12) | | 73 s (13) |

## Choice

G1 for heaps over 768 MiB, 64 MiB for a generation, and one soft reference to each campaign's caches. The heap is then the only budget, and
the collector evicts by age and free space, so no code has to know the size of a cache. The governor acts at 70% in place of 85%,
because G1 reserves 15%.

Lineage is no cache, and fourteen campaigns on the mesh of 1,000 services do not fit one heap. The governor unloaded every idle campaign,
forgot the shortage after 20 s, and loaded them all again. It now keeps a limit on the campaigns, at which the leader prefers those that the
worker holds. Three such workers, k=1, 330 s, one run each:

| governor | experiments | verdicts | shortages | longest pause |
| --- | --- | --- | --- | --- |
| unloads all | 179 | 0 | 12 | 0.6 s |
| **halves a limit, and adds one each minute** | 1,148 | 6 | 3 | 0.8 s |

Workers with enough memory get no such affinity. In 60 stack samples under the twenty campaigns, at most 8 were rebuilding a cache, and none
was merging lineage.

A later check at f76c3aa used new meshes: realistic seeds 9101 to 9120 and one of 1,000 services, all at once, k=3, on three such workers
whose cores other processes shared. The twenty were cancelled after 8 minutes, with 5 verdicts, and the large one after 15, complete up to 2. No
worker was evicted, ran short or had a full collection. The longest pause was 0.62 s, pauses took 16 to 18% of the time, and the peak RSS was 3.0 GiB.

## Wrong guesses

- I suspected a starved heartbeat thread, and machines out of memory. Locally the pauses explain every eviction. Why three machines were
  lost is still unknown.
- I expected a small cache of bounds to cost time. It saves as much in collections.

## A large lineage in 512 MiB

first-night-regional (seed 5) has 546,000 states and 141,000 nodes. Its lineage takes about 200 MB, and its bounds 140 MB for three faults and 320 MB for all three budgets.
Each row adds to the one before, and is one run on a local cluster with `-Xmx512m` for each worker.

| design | workers | result |
| --- | --- | --- |
| The bounds have a soft reference of their own, so a family job does not keep them. | 2 | `internal-error` in the last round: the searches by rule fill the heap. |
| Listings replace those searches if the bounds of all budgets would not fit, and names are interned. | 3 | Complete up to two faults, and in size 3 when stopped after 300 s. |
| The same | 24 | `internal-error` in size 2: a run graph could not grow. |

The run graph now takes its share of what the lineage leaves, and a failed growth divides the family.

### The rerun for 0.7.0

Each row is one run of `ldfi run MESH --max-faults 3` on a local cluster with `--worker-jvm-option=-Xmx512m`, and one core for each worker, on a busy machine. No worker logged an exhausted heap.

| architecture | seed | workers | result |
| --- | --- | --- | --- |
| hystrix-cached | 1 | 3 | Complete in 60 s |
| first-night-monolith | 1 | 3 | Complete in 119 s |
| grpc-scatter | 1 | 3 | Complete in 130 s |
| first-night-dubbo | 1 | 3 | Complete in 298 s |
| finagle-hydration | 1 | 3 | Complete up to two faults; cancelled after 6 minutes |
| first-night-regional | 1 | 4 | Complete up to two faults, with 620 findings; cancelled after 23 minutes |
| first-night-regional | 5 | 4 | Complete up to two faults, with 580 findings; cancelled after 39 minutes, in round 8. Three times a worker was evicted, and returned. |

The first request's sets have the expected digest in the four complete runs. first-night-saga and istio-layered were not run.

Seed 5 passed size 2, where it had last failed, and ran over 2,000 solver jobs of size 3 without `internal-error`. That does not show that its last round fits, so the issue stays open. It is also slow: on both seeds, the one worker
that was sampled spent 55% of its CPU time in garbage collection, and had a resident size of about 730 MB.
