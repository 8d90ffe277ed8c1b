# Encoding Molly's protocols

## The problem

Molly's protocols have rounds, one-way messages and nodes with state. Our evidence has calls, stages and counters. The encoding
must keep the `structured` promises, or the comparison says nothing about the guarded search.

## What was tried

**No new span kinds.** A zero deadline makes a call one-way. A turn lasts longer than its messages' timeouts, so that a node
has no open span when it dies.

**Rules do not know the round.** A round number in `input` would make every round a new rule to learn. Timers are counters, and
"acknowledge each copy" compares two counters, so one observation serves all rounds.

**Crashes as `crash-during`.** This is the direct encoding, but the guarded search did not derive that kind when this was
measured, and fell back to the whole-run search. A lost lease expresses the same crash with a drop and a counter.
Runs to the first counterexample / to the complete answer, one worker, no audit, no packing:

| protocol | k | crash faults, whole-run | lease, guarded |
| --- | --- | --- | --- |
| retried broadcast | 2 | 26 / 65 | 11 / 14 |
| two-phase commit | 1 | 8 / 21 | 10 / 11 |
| collaborative termination | 1 | 8 / 33 | 9 / 13 |
| three-phase commit | 2 | 119 / 568 | 36 / 54 |
| Kafka | 3 | 274 / 425 | 37 / 37 |

The lease is the default. It costs runs that are outside the model, because `--max-crashes` cannot count it.

## What the protocols showed

- Dozens of counters that all matter stalled the solver's bounds: acknowledged broadcast had not finished size 1 after 60 s, where
  the whole-run search took 5 s for size 2. Small targets now give up the bounds and derive each set. That saves experiments but
  not CPU: redundant broadcast at three faults needs 13 runs, and over 100 s of solving on two workers of a heavily loaded machine.
- The paper's counterexample for three-phase commit has a crash and two lost messages. Two faults are enough in our version,
  and so are two for classic broadcast, where the paper shows three.

## Sources

A text conversion of the paper: sections 2, 3 and most of 5, with Figures 2, 3, 5, 12 and 13. It had no images, so the diagrams
of Figures 4 and 6 to 10 were known by their captions only. Molly's Dedalus programs were not opened.
