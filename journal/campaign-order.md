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

## Slots for a check's next round

On real processes, with 200 slots and a night that fills them, a check of playback.yaml without probes took 185 to 214 s in a burst of three, and 253 to over 319 s in a burst of five, on three cores that other work shared.
The reservation for short campaigns ends after 33 experiments, and each night campaign below its equal share may take the reserved slots. A model with 200 slots and checks of four or five rounds gives these mean
times. The night's experiments end either all together or evenly spread.

| option | one check, together | one check, spread | the slowest of three, spread | the slowest of five, spread |
| --- | --- | --- | --- | --- |
| As before | 312 s | 242 s | 314 s | 363 s |
| Checks of one team share equally | 312 s | 242 s | 324 s | 376 s |
| That, and each keeps an equal share of the slots | 265 s | 234 s | 306 s | 354 s |
| That, with half of the slots kept for all checks | 253 s | 198 s | 286 s | 352 s |

I expected the order among checks to matter, and it does not, so only the last reservation is built. By estimate it idles about 6,000 slot seconds for a lone check, which is 1% of the fleet's hour.
Five such checks need 1,550 experiments, or 287 s of all 200 workers, so no order can finish that burst much below 5 minutes.
A search of a higher priority also plans for its part of that half. With an equal share beside 50 parts of a night, it planned for 3 workers.

`merge-checks` then ran on 10 worker processes of 20 slots and 16 cores, with its 20 checks in 35 minutes. 18 took under 5 minutes, and the mean was 236 s. Two of the burst of five took 317 and 335 s: **missed**.
The night's eight campaigns counted 1,636, 1,636, 1,343 and 32 to 44 experiments. A turn is 1,636 of them, so five campaigns were still waiting for their first.
