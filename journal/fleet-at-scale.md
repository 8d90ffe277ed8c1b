# The shared fleet on many machines

## The questions

One machine cannot hold 1,000 JVMs, nor give 200 workers a core each.

1. Does `wide-1000` give its verdict with no eviction, and does the leader send under 200 MB?
2. What share of linear speed does a solver-bound campaign get on 200 cores?
3. How many campaigns an hour does `twenty-at-once` complete?
4. How long does playback.yaml take without probes, and what do churn and the loss of the leader and 20 workers add?

## The method

`benchmarks/campaigns/measure.py` on virtual machines of 8 cores and 32 GiB, whose processors differ by up to 2x and whose traffic goes through tunnels. Each figure is one run.
Runs of one row overlapped in time on separate machines. Every answer on playback.yaml equals its expected file, and those of the two solver-bound meshes have the digests that 0.2.0 gave.

## The main job and faults

playback.yaml, k=3, 36 s, 200 worker processes on 64 or 72 cores. Other changes of the search lie between the columns too.

| case | rounds wait for lost experiments | they do not (churn.md) |
| --- | --- | --- |
| `main`, no probes | 308 s | 336 s; later 295 and 262 s; at 53a2a68f 264, 276 and 298 s |
| `main-with-faults`, no probes | 332 s | 298 and 301 s, with the build of 336 s |
| `main-with-churn`, no probes | 466 s | 315 and 324 s, with the same build |
| `main`, probes | | 221 s |
| `main-with-faults`, probes | | 284 s, or 28% more: **missed** |

Without probes, the cost of the faults is within the spread of the runs without any. With probes the campaign has five rounds, and took six with the faults. A round still waits for a lost probe;
releasing probes too was not tried. Under churn the longest sampled wait for a verdict was 2.2 to 2.3 s in all three runs.

## Throughput and size

| case | result |
| --- | --- |
| `wide-1000`, 1,000 processes on 224 cores | The verdict after 332 s. No eviction, and one silence. The leader sent 55 MB. The largest worker had 477 MiB. |
| `twenty-at-once`, realistic seeds 9101 to 9120, 200 processes on 96 cores | 70.1 and 73.4 campaigns an hour, with mean waits of 726 and 744 s. On one machine sampled, a probe took 67 s on average. |
| `retained-heap` with the same meshes, k=2 | From the 10th campaign to the 100th, a worker's live heap went from 18 to 17 MiB, and a coordinator's from 43 to 62 MiB. The campaigns were all still retained. |

## Solver-bound campaigns miss linear speed

| mesh, on 200 cores, at 53a2a68f | time | counted solver jobs | share of linear speed |
| --- | --- | --- | --- |
| istio-layered | 89 s | 7,188 s | 41% |
| first-night-saga | 145 s | 8,163 s | 28% |

I expected the leader to limit them. On istio-layered it does not: an earlier run of 95 s kept 190 workers busy for the 20 s in the middle of the last size. But the first 40 s are a chain of rounds
with up to about 40 jobs each, mostly on JVMs that have not compiled the solver, and the last 15 s have one to three long jobs. first-night-saga has three waves of jobs, and at most 15 busy workers between them.
The cause of those gaps was not found.

## The coordinator's heap between batches is no leak

The growth from 43 to 62 MiB is the cache of Ratis, which holds the open log segment and up to four closed ones of 8 MiB. One coordinator ran campaigns on playback-small.yaml with k=2, and a full collection preceded each figure.

| live heap after | 5 campaigns | 20 | 40 | 60 | 80 |
| --- | --- | --- | --- | --- | --- |
| The default segments; the log reached 21 MiB | 21.9 MiB | 28.1 | 35.8 | 43.5 | |
| `--snapshot-threshold 2097152`, so segments of 1 MiB | 21.9 MiB | 22.0 | 22.5 | 24.7 | 24.0 |

In the first row, the classes that grew were log entries and their bytes. The worker stayed at 15.8 MiB. The disk does grow with the retained campaigns, by 0.3 MiB for each of these, up to the documented limits.
