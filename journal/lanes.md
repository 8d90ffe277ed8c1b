# Request classes in lanes

## The problem

A single set whose result depends on a sum over optional calls took 10 to 50 cells of classes: 25 to 90 ms for one set, and half of some searches.

## The design

`LaneEvaluator` derives one set exactly for all classes. A result is a list of bit masks. A duration is an expression with a range, and its lanes are computed only if the ranges
leave a comparison open. A span is cached under its faults and under the counter crossings that its tests depend on. Each set starts its iteration from the crossings of the set
without its last fault. `SetEnumerator` takes a family once its sets would cost less than 1.5 recent analyses.

Lanes of ranges, as in the C++ prototype, were not built. The profile showed that a family either passes for all classes at once, or is undecided for one class too. Only the small families need each class.

## Measurements

Single runs on a recorded lineage, on a loaded Xeon with AVX-512, whose CPU times vary by 15%. Every row gave the same checksum of all sets, classes and causes.

| case | classes | ranges alone | with lanes for up to 64 sets | one set in lanes |
| --- | --- | --- | --- | --- |
| finagle-hydration, size 2 | 1,598 | 50 CPU s | 36 | 60 to 250 µs |
| istio-layered, size 2 | 1,090 | 110 | 81 | 100 to 900 µs |
| monzo-ledger, size 2 | 212 | 25 | 12 | 27 µs |
| aws-cells, size 2 | 266 | over 800 (estimate) | | 73 µs, where ranges took 70 ms |

| ns for 1,600 lanes | sum | maximum | blend by a mask | comparison to a mask | 192,500 sets of finagle-hydration |
| --- | --- | --- | --- | --- | --- |
| Plain loops with `Math.max`, which JDK 17 does not vectorize | 131 | 1,134 | 4,458 | 2,178 | 16.6 CPU s |
| Plain loops with shifts | 124 | 165 | 5,190 | 2,703 | 13.5 |
| **Vector API** | 128 | 130 | 276 | 431 | 11.0 and 11.9 |

So the Vector API gains only a sixth, because ranges decide most comparisons. It is used from 256 lanes on. `--add-modules` prints a warning that JDK 17 cannot disable, so
the jar's manifest lets `LaneKernels` load the module when it is first needed. No launcher has an option for it, and any other JVM uses the plain loops.

| further change | case | before | after |
| --- | --- | --- | --- |
| Counting the faults that a run reaches, where a region's size was used; most faults are below retries that no run makes | aws-cells, two crashes with over 30 windows and any drop | 1.9 s | 1.5 s |
| `LaneEffects`: one derivation for the faults with one effect | finagle-hydration, a tenth of the crashes and every drop, all in lanes | 12.2 CPU s | 8.4 |
| A cache of 16,000 spans for 64,000 | istio-layered, with 8,000 | 1.1 s of collection | 0.9, in equal CPU time |

With 1, 3 and 10 analyses as the limit, part of istio-layered took 24, 30 and over 35 CPU s, and part of monzo-ledger 9, 10 and 13. aws-cells prefers 10 by a third.

## Wrong guesses

- **That lanes would gain 3 to 5 times on the whole search.** They gained 100 to 1,000 times on single sets, and 1.3 to 2 times in all. The time moved to undecided families; see [windows from none](windows-from-none.md).
- Clearing the arrays between two sets bounded nothing: one set can need thousands, and four threads ran out of a heap of 512 MiB. Now a fixed number are reused.
- The first hash of a mask was 0 for the mask with only lane 0, as is that of all lanes. Three large meshes kept their checksums, and the first small case failed.

## What is not built

A program with a bulkhead has no lanes, so its single sets are still derived class by class. A set derives 50 to 500 spans at about 0.6 µs each, and four of five only pass a result on.
