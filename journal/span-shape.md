# The shape of the emulator's span tree

## Problem

The guarded search must observe every reachable combination of child results at each `internal` span. The plain shape, one child
for each step or branch, gives a handler of n optional steps about n^k combinations, and no packing helps inside one span.

## Options

`benchmarks/run CampaignBenchmark examples/playback-wide-small.yaml -k 2 --pack off --schedule lock_step --threads 3
--request-count 1`, at c4c9142, with one edit to `PlanCompiler` for each row. The mesh has a join of 80 calls and a run of 30.

| shape | k=1 experiments (rounds) | k=2 experiments (rounds) |
| --- | --- | --- |
| chosen: binary tree of steps, group for unnamed branches | 278 (3) | 708 (8) |
| every step a child of the handler | 278 (3) | 1,229 (20) |
| no groups | not finished in 170 s | |

With flat handlers, k=3 did not finish in 130 s, while the chosen shape gave the expected 36 sets. The machine's load average was
about 200 on 32 cores, so the two timeouts show only a direction.

I expected the tree to add rounds, because it adds levels. It removed 12: one run shows a changed result at every ancestor at
once, whereas a flat run of steps reveals its histories one prefix after another.

## Decisions

- **Steps that a rule names stay children of the handler**, and only the ranges between them nest. The alternative, a range
  whose result encodes its named steps (`ok;a=degraded`), keeps even those handlers binary. It was not built: cause grouping and
  the reports follow plain results down the tree. So a rule set that names dozens of steps is still expensive.
- **Telemetry steps are a binary tree, not a group.** Which export failed decides which spans are lost and the root's result, so
  the parent does not depend on the multiset alone. A group would break the protocol's promise.
- **The final counter tests stopped at the first violation**, which gave n + 1 histories for n bounds. That hid further defects, so all are now tested; see [guarded writes](guarded-writes.md).
- **Attempts began as siblings**, to match the protocol's example. That was the wrong guess for calls with three or more attempts,
  whose failure histories multiply; these now nest each attempt in a span that ends with `retry`.

`PromiseChecker`, in the tests, recomputes every span of random runs from its children, and fails if two runs disagree on a rule.
