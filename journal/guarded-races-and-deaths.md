# Races and deaths in the guarded search

## Problem

Any race, or any crash in mid-run in scope, sent a campaign to the whole-run search, which runs nearly every set.

## Races

A race is a rule whose first action holds its fields. Each branch is a successor state, so a hedge that nobody has seen to start
is an ordinary hypothesis. Its bounds take each success of each branch as the one that decides, and join the other branches as
before, at or after it, wherever the ranges of their durations allow.

For other spans the bounds stop at a hypothesis. For a race that would make an enclosing timeout depend on whether a later branch
decides it. So a branch at a hypothesis just never ends, as in a derivation, and the enclosing timeouts may all fire.

## Deaths

The first plan passed the owner's death time down through every rule. It is simpler to derive a handler as if its instance lived,
and then cut the result at the death: the past does not depend on it, and the handler's cache entry stays usable. Death times join
the counters' fixed point.

A tombstone shows a state only up to a horizon, and its last stage may have children that would have started later. It is stored
as a *prefix*, which delays that state's hypothesis to just past the horizon; the cut then removes it. A full state overrides a
prefix. A tombstone is checked against a known state, but a state that is learned later is not checked against earlier prefixes.
Tombstones of opaque spans are not stored, so they cause a fall-back.

A rule's cache key holds the deaths before its start. A run that ends before the next death is cached without it, and any other with
the death's offset. The first version bypassed the cache for every rule that could call a dead instance.

## Bounds on deaths

`crash-during` is added to the default kinds in every row. Times are from a shared machine, with 14 threads unless stated, one run each.

| design | playback.yaml, k=2 |
| --- | --- |
| No bounds: derive every set (d2ae3c9) | Unfinished after 900 s, for one class and `crash-during` alone. One pass was estimated at 5 CPU hours a class. |
| A death is a shared fault; an alarm makes the search track it as a counter and branch on its sites | Unfinished after 100 s, with 23 rules at the work limit. Tracking one busy instance took 0.4 s, and two took 2 to 5 s. |
| Derive the deaths one by one once only they are missing, with the cache above | Unfinished after 100 s; 2 rules were left. |
| **The same, with two more witnesses to try: a drop for each timeout, and a late death for each crash** | **27 s, 1,097 experiments** |

I had expected a bound on deaths to raise an alarm for every busy instance, because one death can time out any attempt on it. One
fact prevents most of that: those timeouts all contain the moment of the death, so their number adds in sequence, as drops do. Abandoned
work breaks the rule, since its death may come after the caller has moved on. Forgetting the count at every timeout would let one death time out
all the attempts of a parent. A late death is instead charged the drops of the cheapest run that lasts until the timeout without it.

A truncated handler needs no prefix of its own. It is bounded as if it went on, with additions that may never happen. That has to hold inside the
handler too: a request that has left still tests counters, and must not be contradicted by an addition that the death prevented.

Again the gain came from observing hypotheses, not from proving them unreachable. The cheapest bound for "the first two attempts time
out" rested on one death and on merged intervals, so its witness was false, although two dropped responses reach it at once.

### k=3

**playback.yaml is not complete at k=3.** After 36 minutes on 14 cores, 5.7 CPU hours, it had run 1,333 experiments, all in the first 7
minutes, and was complete up to size 2. playback-small was unfinished after 10 minutes. So the limit is the solver, not the 160,000 experiments.
About 30 hypotheses on playback.yaml have no planned witness, and about ten of their searches pass the work limit. Most are joins whose results the bounds reach only
through merged intervals, or retries on a busy instance that need their budget to last. An instance such as `consent-db.0` can die at a great many
points. Bounds that track two of them took 28 s for one evaluation, and deriving their pairs for each third fault takes hours. The enumeration of failing
sets, run alone, was unfinished after 106 s.

A search that is repeated after its work limit now tries the smaller sizes first. Before that, three hypotheses that two faults reach were searched
with three, and size 2 was incomplete after 11 minutes; now it is complete within 7.

Tried without a clear gain, and not kept: witnesses from the fastest choices of each span, and with a drop in place of each crash.
They planned about a quarter of the remaining hypotheses, but three campaigns with the default kinds took 9, 9 and 10 rounds, against 9, 8 and 9.
Trying eight deaths for each refusal, not only the latest, planned 4 more of 303. A next step is to verify a witness for each child's result by
derivation, and to build a join's witness from those.

## Checks

`DifferentialRun --extended --first-seed 100000 --count 20000` at 9b84d5f gives the oracle's sets in 19,999 cases. Seed 117049 fell back needlessly: a witness held a
death that truncated the child of an opaque span, which its hypothesis needed whole. Subsets of such a witness now run first, and at 1f2434b all 20,000 agree. One of 1,996 opaque cases of
`DeathMeshTest`, seed 950875, still falls back in this way, with the right answer. 1,775 of the 20,000 cases end in the whole-run
search, because their targets are unstructured, opaque at a death, or opaque only sometimes. An earlier run found that a pack with
incomplete evidence was proposed again in every round, which forced a needless fall-back in about 0.15% of the cases.

**An independent check found a wrong answer that no random campaign had shown.** I had argued that the bounds may ignore prefixes, because a set
without the death reaches the same hypothesis. With a latency of 0 that is false: the death can cause a timeout at its own time, so only the set with it
reaches that state. Such a graph now gets no bounds, and `TiedDeathTest` holds the case. Comparing the bounds with single runs, as `BoundCoverageCheck` does, found it.

`MutationCheck --only '^extended'` lists the mutations that the differential cases detect. Two mutations of the bounds survived 1,500 cases and are not listed:
sparing abandoned work, which `DeathMeshTest` detects, and allowing no death after a timeout, which `DeathProgramTest` detects. Another, which drops the hypotheses before a death, survived 4,000
differential cases, probably because smaller sets teach those states first. It is not in that list; `MidRunDerivationTest`, which learns
from tombstones first, fails on it.
