# Where the time goes

## The questions

One machine cannot give each of 200 workers a core, so it cannot show whether the solver or the experiments set the time.

1. How far is the main job from its limit, and what do the workers wait for?
2. The same for a hard architecture at two faults.
3. Why does a solver-bound campaign get only 41% of linear speed on 200 cores?

## The method

`benchmarks/campaigns/measure.py --timeline` and `timeline.py`, on 25 virtual machines of 8 cores with 8 worker processes each, and three of 4 cores for the coordinators. Their processors
differ by up to 2x, and their traffic goes through tunnels. Each run starts new JVMs, and each figure is one run.

The leader logs when it opens and closes each task, and a worker logs each step with the CPU time of the task's thread. The **critical path** is the last task, preceded by the one whose
result opened it, and so on. A slot without a task *awaits experiments* while any is open, and otherwise the solver. *Off CPU* is a task's thread that waits for the target's process, the
compiler or the collector. Flight Recorder events were rejected, because a killed node loses them.

## Release 0.5.0: the main job

playback.yaml, three faults, no probes, 36 s an experiment. The target is a command: an emulator that shares no code with ldfi, with three lines added to declare the two promises.
The answer equals the expected file.

| | seconds | how it was counted |
| --- | --- | --- |
| The campaign | **280** | 926 experiments in 6 rounds. The first finding came after 165 s. |
| **The limit** | **183** | Five dependent experiments of 36.6 s. No search can name the calls of a round before the one before has shown them ([rounds-without-probes.md](rounds-without-probes.md)). |
| These experiments, spread evenly | 173 | Their 34,500 s on 200 workers |
| These solver jobs, spread evenly | 2 | Their 320 CPU s on 200 cores |
| The critical path | 233 + 46 | Six experiments, and the solver jobs between and after them |

| round | experiments | start | 50% | 90% | last | why the last was last | computing | target | transferring | awaiting solver | awaiting experiments |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 8 | 0 | 37.3 | 37.4 | 37.4 | | 0.0% | 3.9% | 0.1% | 0% | 96.0% |
| 2 | 192 | 37.4 | 77.0 | 77.7 | 83.0 | More work: 6 s of timeouts in the target | 0.7% | 87.2% | 0.5% | 5.6% | 6.0% |
| 3 | 184 | 80.4 | 119.9 | 120.8 | 126.8 | The same, 7 s | 0.3% | 86.0% | 0.1% | 0% | 13.6% |
| 4 | 193 | 122.2 | 164.0 | 165.4 | 169.0 | The same, 6 s | 0.5% | 84.0% | 0.1% | 0% | 15.4% |
| 5 | 185 | 167.0 | 206.8 | 212.8 | 214.9 | It waited 9 s for the job that planned it. | 0.3% | 76.0% | 0.0% | 0% | 23.7% |
| 6 | 173 | 214.9 | 258.3 | 258.9 | 269.9 | 17 s of timeouts | 1.5% | 71.9% | 0.1% | 1.5% | 24.9% |
| The proof | 570 jobs | 257.7 | 277.2 | 278.5 | 279.2 | A chain of 4 jobs that search for witnesses (17.5 s), and one of 17 that list the sets (4 s) | 3.6% | 2.6% | 0.2% | 39.6% | 54.0% |

The shares are of all 200 slots, up to the round's 90%; *target* includes the time off CPU. A round starts before the slowest runs of the one before have ended. By the kernel's counters the
workers' machines used 5.7% of their cores, with the compiler and the target, and never waited for a disk. The coordinators' machines used 5.2%, and their disks were busy for 0.3% of the time.

| single request | median | p99 |
| --- | --- | --- |
| A pack, from its opening to its applied result | 36.8 s | 39.4 s |
| A job that plans a round | 1.3 s | 6.5 s |
| Leasing a pack | 0.01 s | 0.03 s |
| Fetching its lineage | 0.00 s | 0.41 s |
| Committing its result, with the disk | 0.01 s | 0.04 s |

So the workers mostly wait for the target, and the leader, the log and the network cost under 1%. Of the 97 s above the limit, 37 s are the sixth round, 25 s the planning between rounds,
21 s the proof after the last run, and 14 s the timeouts of the slowest awaited runs. No slow machine and no fault was a cause.

## Release 0.5.0: finagle-hydration at two faults

Seed 1, the emulator without probes, 36 s. It was **unfinished after 580 s**, and complete up to one fault. Its 1,349 experiments need 283 s of 200 workers, and its jobs 23 s. The depth of this
mesh is unknown, so the five rounds above are only a lower limit.

| round | experiments | jobs' CPU s | start | 50% | 90% | last | solver on the critical path | computing | target | awaiting solver | awaiting experiments |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 8 | 0 | 0 | 38 | 38 | 38 | 0 s | 0.1% | 3.8% | 0% | 96.0% |
| 2 | 192 | 31 | 38 | 83 | 86 | 104 | 9 s | 1.1% | 75.9% | 9.0% | 13.5% |
| 3 | 191 | 85 | 90 | 142 | 151 | 160 | 23 s | 1.3% | 61.9% | 0% | 36.8% |
| 4 | 194 | 71 | 160 | 210 | 214 | 249 | 16 s | 0.9% | 69.7% | 15.3% | 13.9% |
| 5 | 170 | 1,388 | 216 | 262 | 296 | 313 | 38 s | 9.0% | 39.2% | 0% | 51.6% |
| 6 | 270 | 1,503 | 298 | 364 | 381 | 392 | 28 s | 10.8% | 64.4% | 0% | 24.5% |
| 7 | 162 | 294 | 340 | 434 | 440 | 459 | 7 s | 4.1% | 65.9% | 0% | 29.9% |
| 8 | 82 | 237 | 426 | 477 | 488 | 494 | 7 s | 3.3% | 40.2% | 0% | 56.5% |
| 9 | 125 | 216 | 482 | 531 | 537 | 544 | 5 s | 2.9% | 52.6% | 0% | 44.5% |

Transfers took at most 0.6% of a round, and the coordinators' disks 0.8%. A pack took 39 s in the median and 58 s at p99, and the last ones of each round had 10 to 40 s of timeouts. The critical
path has 443 s of experiments and 137 s of jobs. Eight jobs plan a round while 192 cores are idle, and the slowest of them took 21 s against a median of 9 s. The rounds are too many, and from the
fifth on their waves are half empty.

## Release 0.5.0: a solver-bound campaign

istio-layered, seed 1, three faults, probes and no delay: 96 s, for 5,420 CPU s of jobs, which is 28% of 200 cores. The workers' processes used 9,930 CPU s, so 45% went to the compiler, the collector
and the merging of lineage (327 s).

| seconds | what runs | busy workers |
| --- | --- | --- |
| 0 to 25 | Seven rounds of probes. Each of a round's 8 jobs repeats the bounds of the whole graph, on a JVM that has not compiled them. | up to 30 |
| 25 to 50 | Sizes 1 and 2, one after the other. A job divides its work only after its limit, which takes a cold JVM 1 to 4 s, and the chains have 5 and 19 jobs. | 1 to 75 |
| 50 to 86 | Size 3 | 150 to 197 |
| 86 to 95 | The last chains of size 3 | 1 to 36 |

## After the changes: the main job

The same machines, target and limit of 183 s. Every answer equals the expected file.

| commit | seconds | first finding | rounds | experiments | what differed |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 280 | 165 | 6 | 926 | |
| a2927b18 | 301 | 166 | 6 | 955 | Audits that opened while round 5 was planned overfilled its wave, and a pack was queued for 30 s. |
| b7723a8c, which fills a wave only as far as workers are free | 339 | 124 | 7 | 943 | Three copies of slow runs pushed three packs into a second wave (31 s), and three runs needed a seventh round. |
| 0f3c2722, which also leaves 3% of a wave for such copies | 322 | 167 | 7 | 1,071 | No pack was queued. A late finding was confirmed in a seventh round. |
| 0f3c2722 again | 265 | 124 | 6 | 940 | |

These runs show **no gain** on this target: the two of 0f3c2722 lie on either side of the one run of 0.5.0, and differ by a round. The table is the first run of 0f3c2722.

| round | experiments | start | 50% | 90% | last | why the last was last | computing | target | transferring | awaiting solver | awaiting experiments |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 8 | 0 | 37.4 | 37.5 | 37.5 | | 0.0% | 3.8% | 0.1% | 0% | 96.0% |
| 2 | 192 | 37.6 | 77.0 | 77.7 | 88.2 | 11 s of timeouts in the target | 0.7% | 87.6% | 0.5% | 4.9% | 6.3% |
| 3 | 191 | 80.2 | 119.7 | 120.9 | 124.9 | The same, 6 s | 0.4% | 89.1% | 0.1% | 0% | 10.5% |
| 4 | 188 | 123.4 | 168.4 | 173.0 | 177.8 | It waited 13 s for the job that planned it. | 0.9% | 70.8% | 0.1% | 2.9% | 25.4% |
| 5 | 203 | 174.9 | 213.5 | 226.2 | 265.3 | It confirms a finding of this round. | 3.7% | 71.5% | 0.7% | 0% | 24.0% |
| 6 | 186 | 227.3 | 273.0 | 273.0 | 273.8 | A confirmation, opened 9 s into the round | 2.8% | 78.2% | 1.2% | 0% | 17.8% |
| 7 | 115 | 273.2 | 319.6 | 319.8 | 321.7 | A confirmation, opened after 12 s of listing sets | 4.0% | 47.2% | 1.8% | 0% | 47.0% |

A pack took 36.8 s in the median and 39.4 s at p99, of which its commit took 0.02 and 0.05 s. The workers' machines used 8.1% of their cores, and the coordinators' disks were busy for 0.8% of the time.

Of the 139 s above the limit, 74 s are the sixth and seventh experiments of the critical path, 54 s its jobs, and 11 s timeouts. The proof after the last run, 21 s in 0.5.0, now runs beside
the last experiments. What stands in the way is the number of rounds: these experiments need 200 s of all workers even when spread evenly, and a finding that comes late needs another round to confirm it.

## After the changes: eight architectures

Seed 11, which no change was tuned on, at a2927b18: no probes, 36 s, and 200 slots in 40 processes on **40 cores**, so the solver has a fifth of the cores above. The saga's answer at three faults has the
digest of its campaign with probes; the others were compared with nothing.

| architecture | two faults: seconds | rounds | experiments | three faults: seconds | rounds | experiments |
| --- | --- | --- | --- | --- | --- | --- |
| grpc-scatter | 329 | 7 | 935 | 420 | 7 | 1,063 |
| finagle-hydration | 377 | 7 | 1,014 | 607 | 9 | 1,470 |
| istio-layered | 389 | 6 | 871 | unfinished at 1,800 | 8 | 942 |
| hystrix-cached | 390 | 6 | 854 | 647 | 8 | 1,051 |
| first-night-dubbo | 560 | 8 | 1,180 | 894 | 9 | 2,029 |
| first-night-monolith | 573 | 8 | 923 | 629 | 7 | 1,141 |
| first-night-saga | 629 | 9 | 1,323 | 828 | 12 | 1,582 |
| first-night-regional | unfinished at 640 | 9 | 1,539 | unfinished at 1,800 | 14 | 2,142 |

At three faults istio-layered had decided 99.99% of its sets after 21 minutes, and then ran no more experiments. The leader of first-night-regional took 1 to 4 s to apply single entries, and 8.5 s for
one at the time limit. That run ended with `cluster-unavailable` and no answer, where `max-duration` was expected; this is **open**.

Seed 1 of finagle-hydration is much harder: at three faults (01722abc, 64 cores) it was complete only up to two after 1,056 s, and listing its sets had taken 23,500 CPU s.

## After the changes: the solver-bound campaign

a2927b18 on 200 cores. The share of linear speed is the jobs' CPU time, divided by 200 times the duration. The aim of 80% is **missed**.

| campaign | seconds | share of linear speed |
| --- | --- | --- |
| istio-layered, seed 1, on 0.5.0 | 96 | 28% |
| The same, on new JVMs | 100 | 34% |
| The same, as the second and third campaign of those JVMs | 63 and 61 | 41% |
| first-night-saga, seed 11, on new JVMs | 101 | 26% |

On new JVMs nothing was gained: the share rose only because the jobs used more CPU. Of the 61 s on warm ones, 24 s come before size 3 and use few cores: 11 s plan probes, and 8 s list size 2.
That alone limits the share to about 50%. Size 3 then takes 36 s for at most 25 s of work. A worker that fetches new lineage from a follower also waits about 0.3 s, until the follower has learned of the commit.
