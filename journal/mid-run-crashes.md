# Crashes in mid-run, and their lost spans

## Problem

A dying instance loses its open spans, but an absent span must never pass. And the search derives runs without running them, so
the effect of a death must be a simple function of facts that it knows. These options were compared on paper, not measured.

## Lost spans

| option | verdict |
| --- | --- |
| Excuse any gap under an instance that died | Passes on absent evidence: a lost export would hide behind the crash. |
| Drop the handler's inner spans, and attach its attempts to one marker | The callees' work loses its position, so the run teaches no rule. |
| A tombstone for each open span | Chosen. The tree stays complete, and each tombstone is checked against a fault that fired. |

The cost falls on a real target: its injector must know which spans had started. `EvidencePropertiesTest` removes each span of
random runs in turn, tombstones included, and requires missing evidence every time.

## The death time

If a death at D stopped events at D, two handlers that end together would need a tie-break, and hosts could not run one time
concurrently. So a death is visible strictly after D, exactly like a counter with threshold 1, which the solver already handles.

## Between steps

The first design was `crash-after:PATH#STEP`. After the last or a failed step it duplicates `crash-during`, and hiding those points
makes the fault's effect depend on what would have come next. `crash-before` is offered exactly when the step's span exists, and
leaves that span as an empty tombstone, which shows where the fault fired. It is a kind of its own, so that `crash-during` does not
pay for its points.

## Hedges

Some libraries send the next hedge at once after a failure. Then start times depend on siblings' results, and the race is no longer
described by its fields. The offsets are fixed instead, so a hedged call and a quorum are one span kind.

## The last fault of a set

When only a mid-run crash of one instance is left to choose, the search tried the bounds if that instance had over 20 such faults. On
playback.yaml with all fault kinds, the bounds took 88% of the samples, since each attempt on a tracked instance carries an event.
The search now derives the sets unless they need over 2,000 derivations.

| one run each, on a busy machine | bounds from 20 faults on | derivations only |
| --- | --- | --- |
| Three nodes below a partition | 6.3; 7.7; 5.0 s | 0.85; 0.86; 0.57 s |

With the new limit, k=2 completes in 566 s and 4,142 CPU s on 8 cores. The old limit was stopped, unfinished, after 302 s. The bounds are still
about half of the samples.
