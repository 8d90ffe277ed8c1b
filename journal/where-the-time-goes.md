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
