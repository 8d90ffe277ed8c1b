# Which campaign gets a free worker

## The problem

Twenty campaigns at once shared 200 workers equally, so all of them finished near the end: the first verdict came after 16 of 29 minutes, and the mean
wait was 21. Their solver jobs also waited for slots in which an experiment only waited for its target.

## The design

| option | outcome |
| --- | --- |
| Equal shares | The mean wait is nearly the time of the whole batch. |
| The oldest first | It halves that at best, but a quick check would wait for a whole night's campaign. |
| The least attained time first | Equal campaigns again finish together, and a new long campaign starves an old one until it has caught up. |
| Short campaigns first, then the oldest, in turns of 5 minutes of all workers | Chosen. No campaign waits for more than one turn of each other one. |

A campaign is short for its first 20 minutes of worker time. That also starts the first two rounds of every campaign at once, which use few
workers, so the large rounds are ready when their turn comes.

Each search is told its share of the workers through the log, and speculates only if that is large.

A solver job may share a slot with an experiment that takes over a second. It never does on real services, nor with an experiment that has failed
before, which may have timed out beside a job. Two tasks that take turns would keep a slot from ever being empty, so no slot is shared while an earlier
campaign waits for a whole one.

## Figures

Twenty realistic meshes on 200 slots, one run each. Their 4,000 experiments allow about 78 an hour.

| build | workers | campaigns an hour | mean wait | first verdict |
| --- | --- | --- | --- | --- |
| Before the family search | 5 of 40 slots | 65 | 12.8 minutes | 7.8 minutes |
| With it | 8 of 25 slots | 56 | 15.9 minutes | 8.6 minutes |

In the second run every worker's heap was nearly full after 9 to 11 minutes, and the workers halved their slots repeatedly, also for experiments that only wait.
At the low point 17 of 200 slots ran an experiment. A limit on solver jobs alone would avoid that; it is not built.

The oldest campaigns also wait for a slot in each round, because all experiments of a wave end together and younger campaigns take the slots within the seconds
that the solver needs. Holding the slots meanwhile would cost about as much throughput as it saves waiting, by estimate; it is not built either.

## Teams and priorities

A merge check of over 33 experiments waited behind all older campaigns. Each pair of a team and a priority now has a share, by weighted start-time fair queueing, and the rules above
apply within it. Strict priorities were not built, since a stream of checks would starve the night.

The simulation had 200 workers, 8 campaigns that outlast the hour, and 20 checks in bursts of up to 5, 16 of them from two teams. Each check has 139 experiments in 3 rounds at 36 s, so it needs 108 s alone. One run each:

| the checks have | their times | experiments of the night |
| --- | --- | --- |
| No team, which is the earlier order | 1,459 to 2,624 s for 6; 14 had not ended | 18,331 |
| `--team` | 122 to 257 s | 17,119 |
| `--team` and `--priority high` | 110 to 194 s | 17,119 |

No slot is held for a check between its rounds, so one with more rounds waits up to an experiment's time in each.
