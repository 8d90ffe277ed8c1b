# Windows and divisions of the family search

## The problem

With the [compiled program](compiled-families.md), finagle-hydration had not finished size 3 after 291 s on 32 cores. Most of its time went to halving request classes
for single sets: up to 800 analyses for 140 to 1,400 classes. The evaluation itself was about a third of the profile, and no method had over 13%.

## Method

Each option ran on a recorded lineage, for a fixed part of the search: the sets with given crashes, or with a random share of all crashes. The machine was loaded, and CPU
times varied by 30%. So the tables give counts where they can. *Ints* are those that the run graph allocates, which follow the time closely. All options listed equal numbers of sets.

## What was kept

| change | case | before | after |
| --- | --- | --- | --- |
| Halves of classes narrow all windows | finagle-hydration, two crashes and any drop | unfinished at 2,282 million ints | 471 million |
| So does the sample class beside an open pool, once no factor can be left out | the same two crashes and any third | 918 families, 546 million ints | 77, 194 million |
| Only windows with an undecided test are narrowed (measured with the two rows below) | first-night-saga | 245 µs a pass | 138 µs |
| A table is valid for ranges of windows | istio-layered | 250 spans a pass | 237 |
| Each slot has a hash table of its values, and the tracer marks slots | istio-layered, with the two rows above | 112 CPU s | 87 |
| Pools are divided by what the goal depends on | finagle-hydration, three of 45% of the crashes | 74 CPU s | 48 |
| Pools are halved alternately | the same with 60%, after the row above | 216 CPU s | 192 |
| Runs that need too many faults of a pool are left out | the same with 52% | 20,178 families | 16,764, in equal time |
| No subfamily is evaluated that is known to pass | istio-layered | 8.9 analyses a family | 8.4 |
| Attribute tests have an activity | finagle-hydration, one crash and two drops | 37,300 analyses | 16,900 |
| New pools open their windows from none | finagle-hydration, three of 45% of the crashes | 10,710 families, 2,201 million ints | 7,932, 2,736 million |

The last change costs time here. It was kept because a further architecture, whose budgets exhaust each other, did not finish size 2 without it. That mesh is not in the repository.

Together, on 32 idle cores with one run each, finagle-hydration took 197 s and kept its digest. istio-layered went from 141 to 136 s, and first-night-regional from 73 to 84 s.
Those runs also have the changes to the search for witnesses and to the fault kinds.

## What failed, and wrong guesses

- **That most evaluated spans differ only in their windows.** Four in five have new faults or classes, so ranges of windows gained 5%. A graph six times larger saved a quarter of the spans and a tenth of the time.
- **Interning tables**, so that an unchanged child keeps the summaries above it. 13% of the evaluations hit, and the time stayed the same.
- **Cut sets of the pool faults that a failure needs**, as a check after the evaluation. It refuted 1% of the families. The spurious failures are timeouts: a quorum fails because
  all its members crash together, and the retries above it add up. So impossible runs must go during the evaluation.
- **Narrowing all windows everywhere.** Over twice the time. Doing so only for the sample class was as bad: the sample passed, and the halves, which still narrowed only the traced
  windows, went on to single classes. That observation led to the largest gain.
- **Dividing an open pool before the classes.** Equal on finagle-hydration, and over twice the time on istio-layered.
- **Deriving cells of at most four classes exactly**, restarting the halving with the learned activities, tracing the start of hedges, and lowering the score of delays: each within 10%.
- **Stopping the passes once all runs fail.** 8%, for a second analysis wherever the causes differ.
- **Sorting pools by the attempts that a fault hits.** No change.

## What is still slow

- Budgets that one crash nearly exhausts. aws-cells of `benchmarks/generate_platforms.py` has dozens of such crashes, and each is paired with nearly every other crash alone, at 4 to 5 passes over 60 windows.
- Single sets whose result depends on a sum over optional calls. They took 10 to 50 cells.

Both led to [lanes](lanes.md) and to [opening windows from none](windows-from-none.md).
