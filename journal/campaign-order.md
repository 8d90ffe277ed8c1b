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
