# Mid-run crashes in the family search

## The problem

Two faults of every kind on playback.yaml took 191 s and 4,727 CPU s on 32 cores. One mid-run crash in scope sent every size to the
[bounds](mid-run-crashes.md), also for the sets without such a crash. On 4 cores all rounds and size 1 took about 30 s, so nearly all of it was the listing of the failing pairs.

## Options

These were compared on paper, and only the last was built.

| design | verdict |
| --- | --- |
| An instance of a pool may lose any attempt. | The timeouts of successive attempts add up, so a busy instance alone is undecided. |
| A counter for each instance, and regions of crash points from the start | A slot merges the runs of all instances, so every instance loses attempts at once. Tries by instance are as large as the call tree. |
| A state for each crash in the label: before, across or after it | Up to 27 times the slots at three faults. |
| A truncated handler is covered by its whole run, with optional additions. | Unsound. A determined search drops the runs that reach a hypothesis, and only the truncated prefix of such a run is real. |
| **Pools of instances with a count of losses, and then a region of points with a counter** | Built. |

A crash loses only the attempts that are open at its time. So a label counts the losses on one chain of spans: the counts add in a sequence, and the
larger one holds in parallel. Pools of instances then pass about as readily as pools of crashes. Once an instance is decided, its points become a region that adds to the
instance's counter, and windows, the order check and the divisions apply unchanged. The lanes derive the same counter exactly, and give the causes.

## What each change gained

| change | case | before | after |
| --- | --- | --- | --- |
| Pools of instances and regions of points | playback.yaml, every kind, k=2, `ldfi run` on 32 idle cores, one run each | 191 s, 4,727 CPU s | 14.5 s, 147 CPU s |
| The lanes derive mid-run crashes (not measured apart from other changes) | the same | 14.5 s | 14.6 s |

Both builds list the same 843 sets for the first request. The lanes are meant for meshes with hundreds of classes, where each failing set was derived once for each class; playback.yaml has 8.
Neither such a mesh nor three faults has been timed.

## A wrong answer on the way

A pool's handler could stop only at the end of a stage, because an instance that dies from elsewhere has started the first one. But the pool also stands for
`crash-before` of the first step. One of the first 1,500 differential cases lost a set, and only because its latency of 0 left no earlier stop. `CrashFamiliesTest` has a mesh for
that rule and for four others, and each of them fails when its rule is removed.

## What stays in the bounds

Nothing could be deleted. Opaque spans, `formula` and the search for witnesses rule by rule still use the bounds of a mid-run crash. A graph with a latency of 0 and a state that only
truncated spans have shown gets neither search, as before.

## Tiny targets with many faults

An independent checker had 47 of 20,000 small cases over 25 s, most with five or more faults. A search gave way to deriving every set only after the work of all combinations of the
reached faults, plus 2 million units for each size. One such case has 12,450 combinations of seven faults and 15 sets to run, because 11 of its 13 faults fail alone. `SetCountSampler` now
estimates the sets that a search would derive, and the fixed allowance shrinks with that estimate.

My first estimate took each set that reaches a hypothesis as passing. The supersets of a failing set stay undetermined for good, so it gave all combinations again.
