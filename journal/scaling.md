# Scaling on separate machines

## The problem

The main job is a chain of rounds of 36 s experiments. On one shared machine we could not tell what lies between two rounds. These
runs had 3 coordinators of 4 cores and a one-core virtual machine for each worker, whose processors differ by up to 2x. A timeline
was rebuilt from the workers' `--history`, to which we added each task's duration.

## Where the first run spent its time

playback.yaml, k=3, 200 workers, at a86de26: 490 s, of which 432 s were 12 rounds.

| suspect | measured |
| --- | --- |
| The log and dispatch | Not the cause: an acknowledgement took 24 ms in the median, and 99 ms at p99. |
| Solver jobs between rounds | Nearly all of the other 58 s. A round had about 24 jobs, with a median of 2 to 4 s and a maximum of 3 to 9 s. |
| The tail | The last four rounds ran 11, 2, 1 and 2 experiments, and took a third of the time. |

## Jobs go to warm workers

The dispatcher served the longest idle worker first, so each round's jobs went to other JVMs, which first had to compile the solver on
their only core. Now a job goes to the idle worker with the most job time, and such workers get experiments last.

| figure | before | after |
| --- | --- | --- |
| Workers that ran a job in one campaign | 150 | 46 and 65 |
| Time of the jobs after rounds 3 to 6, in all | 215 and 226 s | 176 and 194 s |
| Slowest job after each of those rounds | 3.3 to 6.7 s | 2.4 to 6.9 s |
| Time beyond 36 s for each round | 4.8 and 5.0 s | 3.9, 4.5 and 4.5 s |
| The campaign with no delay | 88 s | 55 s |

The search changed between the two columns too, so the gain of the placement alone was not isolated. We had expected 3x on the jobs, and
got about 15% with 36 s rounds. The search's shorter tail, 8 or 9 rounds instead of 12, gave most of the fall from 490 s to 324 to 364 s.
The price is memory: the largest worker grew from about 400 to about 500 MiB, close to the limit of 512.

Not tried: warming the solver while a worker waits for an experiment, and more jobs in a round.

## Capacity

In the whole-run search with no delay, an experiment cost a worker 6 to 15 ms, and workers were 81 to 98% busy at 21,300 results a second.
Two later runs of one commit, on different machines, gave 14,300 and 25,400. In the slow one an acknowledgement took 175 ms in the median,
and a sampled worker was 67% busy. The search keeps 4,096 tasks open, so the rate is at most 4,096 divided by the time from a task's
opening to its commit. We suspect that leader's machine, but did not isolate the cause.
The first 20 s of a run, and of a new leader, reach about half the rate while the JVM compiles.

A profile of the leader had half its samples in gRPC's I/O threads, at about 4,500 reports and as many polls a second. `Role.fromCertificate`
runs for every call and was 6% of the samples; caching it for each connection has not been done.

With 200 ms experiments, 984 workers gave 4.8 times the results of 200, and no election.

## What remains

- On a generated mesh of 1,000 services, k=3 had not completed size 1 after 4 minutes, and workers often went silent for over 2 s. The
  one that we examined had spent 5.9 s in the serial collector. A silent worker loses its job. Another collector was not tried.
- k=4 used 1,892 s of solver time, which is 9 s for each worker, but took 321 s: its jobs are few and follow one another.
- The socket mesh needs hundreds of sequential round trips for each experiment. 168 workers on 16 one-core hosts were no faster than 8
  workers with 3 slots on 8 hosts.
