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
the counters' fixed point. Only the rules that may call a dead instance bypass the cache.

A tombstone shows a state only up to a horizon, and its last stage may have children that would have started later. It is stored
as a *prefix*, which delays that state's hypothesis to just past the horizon; the cut then removes it. A full state overrides a
prefix. A tombstone is checked against a known state, but a state that is learned later is not checked against earlier prefixes.
Tombstones of opaque spans are not stored, so they cause a fall-back.

The bounds do not cover deaths. One death can turn any attempt on its instance into a timeout or a refusal, so I expect a bound that
covers it to raise an alarm for every busy instance. That was not built or measured. The search derives every set instead.

## Measurements

`benchmarks/run CampaignBenchmark MESH -k K --pack on --schedule lock_step --threads 4 --fault-kinds KINDS` at d2ae3c9, once each,
with a load average of 60 to 100 on 32 cores. "All" is the default kinds and `crash-during`.

| mesh, kinds, classes | k | experiments | rounds | solver CPU | oracle, for one request |
| --- | --- | --- | --- | --- | --- |
| playback-small, all, 8 | 2 | 447 | 10 | 17 s | 70,318 runs, equal 140 sets |
| playback, all, 8 | 1 | 455 | 12 | 23 s | 7,347 runs, equal 6 sets |
| playback, `crash-during` alone, 1 | 2 | not finished in 900 s, after more than 40 CPU minutes | | | |

**The goal for playback.yaml, k=2 in 5,000 experiments and k=3 in 160,000, is not shown.** Experiments are not the obstacle: the
small mesh needs 447. The solver is. I guessed 60 microseconds for a derived set. In the last row the jobs had used 1,683 CPU
seconds when size 1 was published, mostly on a first pass over about 2.5 million pairs, which suggests up to 0.7 ms a set. That includes
the work that a job discards when it splits. With all kinds there are 27 million pairs, so by extrapolation one pass takes about 5 CPU
hours for each class, and a campaign needs at least two passes. At k=3 there are 66 billion triples.

Next steps: split a pass by its estimated size before it starts; use the bounds for the sets with no death; share one witness for
each hypothesis between the jobs of a pass; and run the audit of one size before the jobs of the next.

## Checks

`DifferentialRun --extended --first-seed 20000 --count 20000` at a1c84e2 shows no difference. 1,824 of its cases end in the whole-run
search, because their targets are unstructured, opaque at a death, or opaque only sometimes. An earlier run found that a pack with
incomplete evidence was proposed again in every round, which forced a needless fall-back in about 0.15% of the cases.

`MutationCheck --only '^extended'` detects its six mutations. A seventh, which drops the hypotheses before a death, survived 4,000
differential cases, probably because smaller sets teach those states first. It is not in that list; `MidRunDerivationTest`, which learns
from tombstones first, fails on it.
