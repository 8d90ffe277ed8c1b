# Jobs whose work was not counted

## The problem

A job divides, or gives way to the family search, once its `WorkMeter` passes a limit. On meshes with a breaker on every call, single jobs took minutes for a few million units,
and each round waited for them with 199 idle workers. *Nested breakers* below is a mesh of five tiers, in which each call has three attempts and a breaker with a threshold of 100.
Its size is the number of services in a tier, and size 28 has six calls in each service.

## Method

`RoundBenchmark` printed the CPU time and the units of each job, and recorded the jobs and the lineage. The slowest jobs were replayed alone under a profiler. Each figure is one run on
a loaded machine, which did 2 to 10 million units a second in the same code.

## What the meter missed

| loop | job | CPU s | million units |
| --- | --- | --- | --- |
| `BoundSet.insert` scanned a chain with one bound for each count of additions | nested breakers 12, round 3 | 276 | 11.5 |
| `CounterUse.listUses` walked the whole run after each derivation of a repair, and `CounterHistory` checked cached runs | linkedin-parseq, a plan of round 4 | 52 | 13.8 |
| `ReachedHypotheses` counted the handlers of each pack that it then rejected | nested breakers 28, a plan of round 4 | 9.4 | 5.8 |

The limit on repairs had a second gap. It applied only to witness paths that assume a true test. A witness of a timeout can hold true tests that its bound does not count, and a crash can open a
breaker that the path needs closed. Those repairs had no limit. In the plan of linkedin-parseq, 10 of about 800 succeeded, and all but one of those within 12 derivations.

## What each change gained

| change | job | before | after |
| --- | --- | --- | --- |
| Count the scanned bounds, and keep at most 8 pressures for one cost (not measured apart) | nested breakers 12 | 276 CPU s | 3.7 |
| List only the tests on the witness path, and then the additions of one counter. Count those steps and the history's. | linkedin-parseq | 52 CPU s, 14 million units | 42 CPU s, 413 million |
| All repairs share 5 million units, in passes of 1, 12, 60 and 250 derivations | the same, which kept its 15 witnesses within three faults | 42 CPU s | 6.3 in a new JVM; 2 to 3 for the next jobs |
| Count the handlers of a pack only when they are read | nested breakers 28 | 9.4 CPU s | 4.3 |
| One of several parts gets half of the trial | linkedin-parseq, round 3 | 10.7 CPU s | about 6 |

Merging two pressures is sound, because `CounterPressure.widen` covers both. It costs precision only: the bounds may then show a violation that no set has, which the search refutes by deriving.
The planner's changes cannot affect an answer, since a hypothesis without a planned witness is left to the searches.

Three further limits were not timed alone.

- A job that only plans spends at most 2 million units for each of its packs on the cheap witnesses. A wave with four free workers had planned 1,500 witnesses in each of two jobs.
- A repair stops at a test that lacks over 32 additions. One of about 340 such repairs had succeeded on nested breakers. With the undone change below, the late plans of size 28 fell from 110 to 20 million units.
- A listing that leaves out witnessed hypotheses ends after 2,000 million units, and its round runs the witnesses that it has. On linkedin-parseq such a listing of size 2 had passed 2,800 million in round 4,
  where the proof of that size took 207 million four rounds later. Both figures are from before the listings had one goal.

## Whole campaigns

One run each of `RoundBenchmark`, at three faults on 200 workers. Before these changes, round 3 of size 12 waited 276 s for one job, and neither size was run to its end.

| nested breakers | s | longest job | limit | how the limit was counted |
| --- | --- | --- | --- | --- |
| 12 | 504 | 3.1 CPU s | 312 s | The time of its 944 runs, divided among the workers. Not all of them are necessary. Its sets equal those of the mesh without breakers. |
| 28 | 2,719 | 4.3 CPU s | about 1,400 s | The first run of 58 s, three rounds of 110 s for three attempts, and 1,000 s in which 2,099 confirmations occupy all workers. |

Size 28 still had the undone change below. The benchmark was stopped while it hashed the sets, so that answer was not compared with any other. Its lineage took 13 waves and 1,600 s, because most
witnesses fail the request and few fit into one pack.

In the first rounds of meta-tao, saas-federation, card-authorization, travel-search, monzo-ledger, first-night-saga, hystrix-cached and istio-layered, the longest job took under 6 CPU s.

## What stands in the way

- **A plan of aws-cells takes up to 9.5 CPU s**, and 14 in a new JVM. Three quarters are predictions, for the planner and the packer alike. A packer has no work limit, and a plan has at most 23 parts.
- **A listing can be a chain of short jobs.** One of size 28 took 17 s for 37 CPU s.
- Without the family search there is no trial, and the work limit applies to each rule of a job. `ConditionAnalysis` is still not counted. Neither was prominent in these profiles.

## Wrong guesses

- **That a quicker `listUses` would make the plans five times quicker.** It gained a fifth. The number of failing repairs was the cause.
- **That the cheap witness paths need no repair.** They had nearly all of that work.
- **That each costly witness path should get one derivation before any repair.** linkedin-parseq planned about a tenth more witnesses, but playback.yaml lost repairs. On two seeds it still had 3 and 6 large
  witnesses in round 7, where it has none, and one run took 277 s for 236. It was undone.
