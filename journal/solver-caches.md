# What solver jobs share

## Problem

Every job began with empty caches. On playback.yaml at k=3, each of 8 jobs in each of 11 rounds computed the bounds of all 9,000 rules and
then walked them again for routes. On the generated mesh of 1,000 services, 23 jobs did so for 90,000 rules, about 2 s each, even in a round
that had learned one state. At k=3 that mesh had not completed size 1 after 4 minutes on 200 machines.

## Changes

The times are the summed CPU seconds of the solver jobs, on a shared machine with 14 threads, one run each. The first four rows were
measured only together.

| change | before | after |
| --- | --- | --- |
| The bounds, summary and fault-free derivation of a rule are shared, and last until the rule or one below it changes. Each job starts to fill the cache at another rule. | playback.yaml: 88 s | 50 s |
| One route map for each process and round. It joins the costs of all the ways into a rule, so a hypothesis without a route needs no search. | 1,000 services, k=2, rounds 3 to 5: 69, 49 and 49 s | 19, 5 and 3 s |
| A pack's hypotheses are compared with those of its last run, not listed again; a hash reads only the words that are set. | the same, rounds 1 and 2: 150 and 242 s | 64 and 177 s |
| A job checks the witnesses of other jobs only in rounds with searches. | | |
| A witness puts its test in the last retry of each enclosing call, and repeats the additions in the earlier ones. | 1,000 services, k=2, a late round: 4 witnesses, 127 s | 33 witnesses, 66 s |
| Track first the counters that an alarm assumes true. | 1,000 services, enumeration at k=3: 51 million units of work | 24 million |
| Keep tracking, for its siblings, the counter that a branch needed. | playback.yaml, searches of a late round: 9.7 million units | 3.5 million |

The first request of the mesh with hot services, which had not finished after 20 minutes, now takes 31 s. I did not isolate which change did that.

Shared work is not counted toward a job's work limit, so an answer does not depend on which job filled the cache. The caches of a job
could then shrink to a quarter; a process that runs playback.yaml at k=3 on one thread holds about 100 MiB.

## More jobs for each round

`ldfi run examples/playback.yaml` on 32 idle cores, three runs each; median, with the range of the times.

| jobs | to the verdict | CPU | experiments |
| --- | --- | --- | --- |
| **8** | 8.2 s (8.1 to 8.5) | 89 s | 1,133 |
| 16 | 7.5 s (6.9 to 7.6) | 103 s | 1,233 |
| 23 | 7.3 s (7.1 to 8.5) | 107 s | 1,280 |
| 31 | 7.1 s (5.9 to 7.2) | 111 s | 1,357 |

I expected the time to halve once the jobs shared their first pass. It falls by a second, for a fifth more experiments, because each job
leaves packs half full. A real target pays for experiments, so 8 stays. Starting the searches earlier, at 500 or 1,500 planned witnesses and
not 160, gave 7.5 and 9.2 s with 16 jobs.

## A wrong answer

The first version added the hash of the decisions to that of the budget, and both were `Keys.combine(n, 0)`. So "variable 0 is on, budget 2" had
the key of "variable 1 is on, budget 1", and 2 of 2,000 differential cases lost failing sets. A further mixing step had hidden that symmetry, and I had removed it so
that no decision would hash to 0. The parts of the key are now nested.

The route map must join the costs of all the ways into a handler. No differential case notices if it keeps only the cheapest, because in a mesh
the ways into a handler are retries of one call, whose costs nest. `SharedHandlerTest` has two callers that share a handler.
