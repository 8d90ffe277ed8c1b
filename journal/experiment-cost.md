# The cost of one experiment

## Problem

An experiment of playback.yaml has 10,400 spans on average. Running, checking and reducing it took a fifth of a campaign's CPU time,
and running and checking bound the cluster's capacity. Reduction was the largest part, although nearly every alternative is known already.

## Roofline

Estimated from the code, for a core of about 3 GHz with 1 MiB of L2 cache.

| stage | work for each span | floor | what it touches in one experiment |
| --- | --- | --- | --- |
| run | about 1 event and 280 bytes of new objects | 35 ns | 3 MB of new objects, and the mesh's plans |
| check | 8 multiplications in a chain, 80 bytes | 15 ns | 1.5 MB, and the header of every name |
| reduce | about 2 alternatives, and 60 characters to hash | 70 ns | the same, the names' characters, and the table of states |

No stage's data fits the L2 cache, and the profile's samples sit on first reads of objects. All three are bound by memory latency:
the same code runs twice as fast when the other cores are idle.

## Options

The builds ran in one JVM under separate class loaders, taking turns of 20 experiments on a loaded machine. Each cell is nanoseconds of
thread time for each span: the median of 35 turns (the best turn). Each row includes those above it.
`benchmarks/run ExperimentCost DIR` measures one build.

| change | run | check | reduce |
| --- | --- | --- | --- |
| before | 443 (218) | 271 (98) | 1,101 (555) |
| Compare actions by a 64-bit key, not field by field; no path strings in the semantics check | 386 (194) | 249 (88) | 659 (310) |
| Run: one object for equal names and for empty tables. Check: depth first. Reduce: lookups in batches of 128 | 401 (168) | 194 (74) | 558 (236) |
| Not kept: number the spans first, then copy them in a loop whose misses overlap | 399 (180) | 195 (81) | 537 (237) |

The first change does not touch the run, so 13% is noise here, and the emulator's gain is not shown. The stages remain three to seven
times above their floors.

The deep comparison followed six pointers from the table to each name. The coordinator has always compared actions by key, so the
chance of missing a contradiction stays at 2^-64 for each.

## Not done

- **Hashing four characters at a time.** Hashing text is a quarter of reduction, but stored lineage holds these hashes.
- **Skipping known subtrees.** A subtree's hash needs every name's characters, which is most of the remaining cost.
- **Spans as parallel arrays, from the emulator to the reducer.** That is the way to the floors. It would replace `Span` in every target,
  for about 8 of the campaign's 83 CPU seconds and under 0.3 s of its wall time.

## A warm start was slower on the emulator

`run --baseline` took 46 s on a mesh of 1,000 services whose cold run took 22 s. Its first round runs every guess against an empty
lineage, so each result carries its whole trace's alternatives. On a mesh of 300 services (seed 4103, 12,000 points, k=1) the log was
507 MB against 20 MB, for the same 478 experiments, in 2 rounds against 10. With a slow target the rounds matter more. Running the
fault-free guesses one round ahead should remove most of it; that was not tried. The first round now holds
no guess that returns a trace; dense-waves.md has the figures. These two meshes were not run again.
