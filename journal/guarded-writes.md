# Ties between idempotent writes

## The problem

A mesh of 3 stages with 9 background jobs, each of which writes once and is delivered up to three times, took 189 CPU s for three faults. With 6 stages it took 2,275 CPU s. Two causes were suspected:

1. The client tests all bounds in one span, so each combination of violations is a hypothesis.
2. Two guarded writes both count only in the same millisecond, and `GuardedWrites` compared one range of times with another. A write at 0 or 20 s overlapped one at 19 s.

## Options

Each figure is one run on a recorded lineage, in millions of units of `WorkMeter`. Those of 6 stages are [samples](one-goal.md).

| option | 3 stages, failing sets | 6 stages, witnesses |
| --- | --- | --- |
| Before | 130 | 557 |
| [Larger families in the lanes](reached-faults.md) | 58 | 449 |
| **With up to 8 ranges for each slot** | 39 | 185 to 200 |
| With 24 ranges | 41 | |
| With no times in the windows of the tests for zero | no change | |

A `Timing` bounds the duration of some runs, their write from both ends, and the crashes that they need. So a timeout keeps only the runs that are late, and a pool supplies no more crashes than a set has. The nearest timings are united, which
only widens them. One range is tried first. The durations of the whole graph before a write took a quarter of the time on aws-cells, so a call refines at most 2,000 slots; it now takes 6%.

`FamilyOracleTest` and `TimingTest` failed when a timing was dropped, when the needed crashes were united the wrong way, when a write was not shifted, and when the limit of a timeout was off by one (with 120 seeds).

## A span for each bound was not built

The bounds allow 183 and 541 hypotheses, but few combinations are real: the campaigns have 29 and 56 findings, and their late rounds ran 1 to 16 witnesses. Each real combination is a finding, which must run for its confirmation anyway. The
others cost only the proof that no tie exists, which the search for failures needs too. Combining the results by protocol would need a new kind of span, and would change the digests of stored evidence. So the emulator's evidence is unchanged.
