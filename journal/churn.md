# Verdicts while workers come and go

## The problem

A silent worker withheld verdicts until its eviction, after 8 s. With one failure every 5 s some worker was always silent: the cluster was degraded in 93 of 93 samples.
A fleet that shrank in an orderly way fell below `min_workers`, and needed an operator.

## The design

| option | outcome |
| --- | --- |
| A barrier that needs only `min_workers` answers | It changes promise 5. Not built. |
| An eviction timeout of 2 s for all | A long collection would cost a solver job and, for services with shared state, give two machines the turn. Not built. |
| **Evict after 2 s, only while a verdict waits for nothing else** | Chosen. The session outlives the membership, so leases and turns keep their timeouts. |

Two first versions were wrong:

- Evicting every silent worker gave three false findings in the existing tests. The only healthy machine was paused for 3 to 6.5 s, and without it a broken one confirmed its own
  failure. A member now keeps its 8 s unless the rest span two machines, or hold two workers of its machine.
- By reading, eviction alone does not help a deployed target: each replacement owes a control run of 36 s, and the next joins after 5 s. A worker that joins after the search is
  complete has contributed no result, so the verdict does not wait for it once `min_workers` are checked.

An elastic cluster logs the number of departures beside the `min_workers` that was set. Letting every join offset one would raise `min_workers` with each replacement of a killed worker,
until it passed the size of the fleet. So a new name offsets a departure only when the fleet grows back towards its earlier size.

That size counted a killed worker and its replacement both, if the first departure came before the eviction, and `min_workers` then stayed too low.

| option | outcome |
| --- | --- |
| Log the live workers with each departure | The leader misses a worker only 2 to 3 s after its death. Not built. |
| Every eviction lowers the size | Each replacement of a killed worker then uses up the slack between the fleet and `min_workers`. Not built. |
| **An eviction logs the last poll, and lowers the size if a worker joined between that and the first departure** | Chosen. A new leader knows no last poll and assumes the same, which can only raise `min_workers`. The size stops at the value that was set, so the guess never asks for more workers than there are. |

## Figures

`ChurnTest`: 200 simulated workers, experiments of 36 s, and one worker killed or paused and replaced every 5 s. The verdict came 2.2 s after the search's end on a mesh, and 34.9 s
after it on a deployed target, which is the control run of the last worker that had joined.

## Rounds that wait for a lost experiment

The verdict came at once, yet on 200 real workers playback.yaml without probes took 466 s with churn against 308 s without. Every round lost a few experiments, and waited
for their second attempts while 190 workers were idle.

| option | outcome |
| --- | --- |
| Run copies on idle workers from the start | A round fills the fleet, so none is idle. Not built. |
| End every round at 90% of its results | The search has no clock. Without faults the rest arrives within seconds, and the next round would lack it. Not built. |
| **The leader logs that an experiment is delayed by a loss** | Chosen. A round ends once only such runs remain, if they are at most a quarter of it. fleet-at-scale.md has the times. |

Only a run that the next round would propose again is released; probes and the runs without faults are not. No conclusion depends on what a round awaits. 600 hostile,
extended and counter cases with a sixth of their experiments delayed equal the oracle, and in 356 of them a round overtook a delayed run.

## The control run of a late worker

| the verdict does not wait for a worker that joined after | outcome |
| --- | --- |
| The search's end | The 34.9 s above. |
| The campaign's start | Simpler, but a stale machine that joined an hour before the end would go unnoticed. Not built. |
| **The start of the last counted experiment** | Chosen: 2.3 s on both kinds of target. An idle worker that joined earlier has had the time of one experiment. |

## A round that loses probes

Killing the leader and 20 workers and stalling 10 cost 28% with probes. A simulated clock, on which 15% of the running experiments were lost at 100 s, showed two causes. The wave left 8 workers idle, so most of the 26 lost
probes started only when the killed workers had returned. And a sixth round of two experiments followed, which runs without faults also have at times.

| option | the round ends later by |
| --- | --- |
| A wave takes 96% of the workers | 35 s |
| **A wave with probes takes 85%** | 24 s. Without faults the campaign had the same five rounds of probes with 657 experiments instead of 714, and then a sixth of two confirmations. One run each. |
| Each probe runs twice | Not built. Both copies of 2 in 100 probes would be lost, and the round waits for those. |
| The round does not wait for lost probes | Not built. What they show is planned a whole round later, which costs 40 s if it lies on the longest chain. |

24 s is the limit for that moment: the 21 s that the lost probes had run, and the time to miss them. It is 11% of the campaign, and between 2% and 21% at other moments. So 10% at any moment needs about three copies of each probe.

## Departures on real processes

`main-with-departures` with k=2 ran on 10 worker processes of 20 slots, on three overloaded cores. After SIGTERM to three of them, `min_workers` went from 10 to 7, and the campaign gave the expected answer with no operator.
With k=3 and probes, on 200 worker processes and 64 cores at 89aa4e7e, it gave the expected answer after 319 s.
