# Ties in the emulator

## Problem

The format has several ties: a response at its timeout, a body at its deadline, two nested deadlines at one time, a result at the
start of a hedge, and several branches of a race at one time. Each has a required winner, and the answer must not change when
instances run in different processes.

## Options

| option | verdict |
| --- | --- |
| First in, first out | Wrong: a timeout is scheduled before its response, so it would win. |
| Priority classes: responses, timers, deadlines | Not enough: nested deadlines also need an order by depth. Not built. |
| Last in, first out within one time | Chosen. |

A guard is always scheduled before the work that it guards, so under the last rule all of that work runs first, at any depth.
Everything else that handlers share, counters and death times, is visible only strictly later, so no other order matters.

Races needed one addition. The deciding success must wait for the siblings that end at the same time, yet end before an enclosing
deadline. A race therefore reserves a position in the order when it starts, and its decision runs at that position.

## Speed

The call tree, its names, kinds and replica hashes are computed once. Fault paths are matched in a trie, so a run builds no string.
A fault-free run of playback.yaml has 9,699 spans and takes 1.1 to 1.8 ms of thread CPU (four batches of 1,500 after warm-up,
SerialGC, on a machine with a load average over 90). That is 120 to 180 ns a span. A mode without spans for the oracle was not
built, because the oracle judges a run by the same evidence checks as the search, and those need the spans.

Exhaustive search on it equals the independent answers: playback-small, playback-clean-small and playback-tight-small at k=3
(3.6 to 3.9 million runs each), and the four fault trees at k=4.
