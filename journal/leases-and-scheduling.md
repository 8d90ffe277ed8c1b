# Leases and scheduling

## The problem

One scheduler has to serve two loads that differ by a factor of 100,000. The main job is about ten dependent rounds of 36 s
experiments, where every millisecond between a result and the next lease is paid ten times and a repeated experiment costs a round. On
the emulator an experiment takes 0.1 to 2 ms, and messages and syncs are the cost.

## One poll instead of three calls

The first sketch had separate calls for heartbeats, leases and deltas, and a deadline on each lease. A deadline has to be longer than
the slowest experiment, so a killed worker would cost at least a round. We folded everything into one outstanding poll that lists what the
worker holds. A lease then lasts as long as the worker keeps polling, a lost reply shows at the next poll, and the barrier needs no call of
its own. In the simulation, with 1 to 3 ms links, a round costs under 50 ms more than its experiments (`SchedulingTest`).

Adopting whatever a poll lists would be wrong: a report can overtake the poll that was sent before it, and the finished task would then block
the slot until the next heartbeat. So leases are adopted only from a worker's first poll in a term, or after a silence.

## What each rule gains

Simulation, virtual time, 20 workers, 36 s experiments. Each rule was switched off alone.

| rule | case | without | with |
| --- | --- | --- | --- |
| Adoption | The leader is killed in the second of three rounds | 33 runs of the target | 18 runs |
| Reservation by recent demand | example.yaml at k=2 beside a large campaign; 252 s alone on its share | 503 s | 383 s |
| The same, and a new campaign is assumed to need its share | the same | 539 s | 287 s |

We expected adoption to save time. It saves only work: the original results still arrive and win. The two figures without reservation are
the same policy; they differ because another change shifted the simulation's random numbers, and with them the search's rounds.

Fair queueing alone was twice as slow as the share, because a small campaign has no task for a few milliseconds between rounds, and the
large one takes its slots for 36 s. Reserving only the recent peak still lost rounds, since demand jumps from 1 to everything. The
remaining 35 s is the wait for the first free worker; removing it needs preemption. The price is idle slots: a campaign keeps its
reservation for 30 s plus three experiments after its demand has fallen.

On real coordinators (`coordination.FairShareBenchmark`, 200 workers in one JVM, 1 s experiments, one run, before the last rule), 19
campaigns beside a large one took 40.3 to 42.1 s, against 40.0 s alone on 10 workers.

## Capacity

`coordination.CapacityBenchmark`: three coordinator processes on Ratis with TLS, and 200 workers in one JVM with a connection each. The
target is a mesh of 63 points, not playback.yaml. The machine's 32 cores were shared, with load averages of 100 to 280, so differences
under a factor of 1.5 mean nothing. Each row is the last three intervals of 5 s in one run.

| variant | load | results/s | p99 acknowledgement, ms |
| --- | --- | --- | --- |
| As built | 44 to 95 | 21,600 to 26,000 | 190 to 292 |
| As built | 92 to 103 | 19,500 to 20,700 | 256 to 350 |
| As built | 170 | 20,800 to 24,000 | 204 to 293 |
| One lease at a time | 182 to 218 | 6,700 to 7,300 | 112 to 135 |
| No limit on entries in flight, so few reports share one | 212 to 283 | 12,000 to 15,000 | 393 to 516 |
| Leases in units of at least 10 ms of work | 125 to 175 | 17,500 to 20,400 | 254 to 356 |
| The same | 145 to 189 | 22,900 to 28,900 | 200 to 261 |

The first 10 to 15 s of each run are much slower, while the JVMs compile.

A report carried only five results, so we guessed that the number of calls was the limit and tried the 10 ms units. They gave nothing that
we could measure, and were removed. Per-thread scheduler statistics then showed the real limit: the log's apply thread ran for 0.62 of each
second and waited for a core for the rest. That is about 25 µs for each result, four fifths of it in the whole-run search's fold. The event
loop took 0.16, under the same lock. That suggests a ceiling of 30,000 to 35,000 results a second on a free core; we have not measured one.
At saturation the latency is just the search's window of 4,096 open tasks divided by the throughput.

With 1 s experiments, 200 workers gave 199 results a second and 1,000 gave 955 to 996, with the leader at 1.0 core once warm and 815 MiB resident.

## Not built

- **Running every last task twice from the start.** It would hide a stall completely, but the copy holds a worker for 36 s that the next
  round may need, and a stall is already noticed in 3 s.
- **Compressing deltas.** playback.yaml at k=3 has 1.9 MB of lineage, which deflate reduces to 0.8 MB. For 200 workers the whole of it is
  3 s of a 1 Gbit/s link in a campaign of about 400 s; for 1,000 it is 15 s. Compress once for each delta if that ever shows.
