# Families on a compiled program

## The problem

The [first family search](family-search.md) took 4 to 10 ms and as many megabytes for each family, so size 3 did not finish on most architectures. It raced two
other methods, which took about half of the time. Commit 03cfce58 is the last release with that evaluator and the race.

## Options

| design | verdict |
| --- | --- |
| Request classes in vector lanes, with no memo and blind division | Not built in Java. A C++ prototype that reads the mesh needs 518 to 8,000 CPU s on six architectures, and has no causes, products or hypotheses. Lineage has four to seven spans for each of its nodes. |
| **Scalar ranges in one array of ints, memoized by shape, with divisions that follow the failure** | Built. It needs no incubating API, and one class costs no more than one lane. [Lanes](lanes.md) came later, for small families. |

## What each change gained

Single runs of `CampaignBenchmark` on seed 1, on a machine whose host took up to a quarter of the processor. Counts are exact, and times are not. An
*analysis* is the evaluation of one family for one cell of classes, with all its passes.

| change | case | before | after |
| --- | --- | --- | --- |
| `OrderCheck`, with `DivisionMemo` (not measured apart) | istio-layered, one request, k=2 | 13,861 analyses | 3,160 |
| Dividing by the count of additions before the delay | the same: families of a crash and a drop | 1,247 | 759 |
| `MaxCounts` closes hundreds of windows in one traversal | the same: summaries | 108 million | 8 million |
| Checking final tests against the additions of their own slot | grpc-scatter, k=2 | 12,736 analyses | 8,911 |
| Following a final count back to the retry that causes it | hystrix-cached, k=2 | 31,493 analyses | 2,007 |
| Halving classes on the children that tie for the longest | first-night-dubbo, k=2: cells split for their causes, in 35 s | 17,579 | 311 |
| Halving a region when more than 24 timeouts are undecided, and grouping causes by call (not measured apart) | first-night-dubbo, size 2 | 16 CPU s, nearly all in one chain | 6 CPU s |
| `GuardedWrites`, with single faults listed by families (not measured apart) | first-night-saga, sizes 1 and 2 | unfinished after 60 s on 6 threads | 38 s on 5 |
| No probes for a rule with many counter tests | first-night-saga: states | 3 million and growing | 60,000 |

## What failed, and wrong guesses

- **That a pass would take 50 µs.** It takes 150 µs to 1 ms. A crash that opens 20 breakers makes about 280 spans depend on their start time, and each costs several cache
  misses. The first version was no quicker than the old evaluator on istio-layered.
- **That absolute windows would be precise enough.** They compare the latest test of one run with the earliest additions of another. Two drops that pass alone then
  fail together as a region, so regions were divided down to single attempts. Precision gained more than any change to the cost of a pass.
- **Narrowing only the windows that the failure depends on.** With few open windows it is no cheaper, and each dependency that the tracer misses divides a family down
  to single sets: hystrix-cached took 575,000 analyses against 31,000. It is now used only with more than 32 open windows.
- Pools of at most 16 crashes took 4,456 analyses where 48 took 2,639. Limits of 128 and 400 were alike at k=3.
- A division by delay separated one timeout's faults from 300,000 in each step, on one thread. The first search had met the same chain.
- Reporting a product for all classes that can reach its faults, without an evaluation for each group of classes, made no measurable difference on first-night-dubbo. It
  was kept because it is less code.

## A wrong answer on the way

The key of a table added 0, 1 or 2 for the search's goal, and then a bit set of attribute tests. So the tables of one goal and some classes were taken for those of another
goal and other classes, and playback-small.yaml lost one pair of crashes. 1,300 differential cases had not shown it; `RoundCountTest` did. Never add two small integers into one hash.

## What is still slow

- Classes and pools; see [the later changes to windows and divisions](family-divisions.md).
- Causes that name the call of a dropped attempt. Such a region is divided again beside each other factor.
- Where probes cannot observe all hypotheses, each size is searched at least twice: for witnesses, and then for failures.
