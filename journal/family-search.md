# Failing sets by families

## The problem

Four architectures with 450 to 1,100 request classes did not complete size 3, and one request of a never-hardened system has 8.9 million minimal
sets. Profiles of 0.2.0 with all requests (JFR, the first 140 s on two threads, so sizes 1 and 2), as shares of the samples:

| mesh | `Deriver` | of which counter history | bounds | `FailureTracer` |
| --- | --- | --- | --- | --- |
| istio-layered | 38% | 24% | 22% | |
| grpc-scatter | 33% | | 20% | |
| first-night-saga | 65% | 53% | 13% | |
| first-night-dubbo | 45% | | 11% | 16% |

Every set that the bounds or the perturbation analysis proposed was derived and traced once for each class. A quicker derivation would not do: the pairs of
crashes alone, times the classes, are 200 million.

## Options

| design | verdict |
| --- | --- |
| Derive exactly, for all classes at once | Not built. A breaker's state depends on exact times, which differ in nearly every class, so the values would not join again. |
| Collapse faults with equal exact effects | Not built. Drops of different calls add to different breakers, so hardly any two are equal. |
| One entry for each last crash, beside every pair of the others | Not built. It has 245,000 nodes on every mesh, whatever its structure. |
| **Evaluate a family of sets and classes with ranges, and divide it where it is undecided** | Built. Classes, collapsing and products are then one mechanism. |

## What each change gained

Single runs of one root of the search (a size and a number of crashes), on 8-core nodes unless they say otherwise. Counts of families are exact; times are not.

| change | before | after |
| --- | --- | --- |
| Halve the pool of crashes in every position, and do not take out one blamed crash at a time | istio-layered, one request, two crashes: 1.4% decided in 12 CPU s | 3,053 families, 27 CPU s |
| Narrow tests only on the runs that reach all faults, and always inject a region's only fault | first-night-saga, one request, two drops: 5,768 sets left to the `Deriver`, unfinished | none left; 70,975 families |
| Modules for final counters, with the division of subsets first (not measured apart) | the same root: 70,975 families | 1,022 |
| Divide only the faults of undecided subsets | first-night-saga, one request, three drops: 314,595 families, 60 CPU s | 82,365 families, 27 CPU s |
| Count the nodes that the cache keeps reachable, and not its entries | grpc-scatter on 8 threads: 3.8 GB live after a full collection | 1.8 GB |

## What failed, and wrong guesses

- **That the families would replace the other methods.** With few classes and many open breakers they lose: size 2 of realistic seed 6 took 560 CPU s, against
  52 once the perturbation analysis raced again, and playback.yaml was unfinished after 25 s on 8 cores, against 11 s. So the two older methods race as one side, and the side that won the
  last size gets eight times the time.
- **That request classes would be nearly free.** They are where results differ by class. Where a sum of delays is near a timeout, or a breaker opens near a
  required call, the ranges hide the answer, and the classes are divided for each set. Pools must also be smaller, because an evaluation adds up the optional calls of all classes.
- **That an undecided part would be divided once.** It was divided again beside every piece of every other undecided part, which is cubic at size 3. The modules
  remove that for final counters. It remains for breakers.
- **That a cache of entries is bounded.** An entry keeps its whole expression alive, including subtrees that were evicted and built again.
- Blaming the passing runs of the whole family, and not those of its undecided subsets, divided faults that did not matter: grpc-scatter's root with a crash and a drop
  took 170 million units of work, against 12.
- One evaluation of an 80-wide join with 80 open counters took gigabytes, before any rival had started. Past a limit the batch now abandons the families.
- Separating a few slow faults from a large region peeled it in 357 steps on grpc-scatter. A division by delays must now be roughly balanced.
- A linked list of memos on each node, one for each counter, took 39% of the time on istio-layered.
- Starting a part from its parent's test results after a pool was halved, and not from all tests false, made no difference.

## A wrong answer on the way

With exactly 64 or 128 classes, a union of class sets became the constant for all classes, which has no words, and a family that took it reported its sets for
no class. About one in a thousand cases with many classes showed it, before any release. The first 300 had agreed.

## What is still slow

- Breakers on every call, with many classes. Most open counters cannot change the verdict, yet each is evaluated with both results and narrowed.
- Idempotent writes that tie in the same millisecond. The failing sets then really differ from class to class, and from fault to fault.
- Garbage collection takes 20 to 50% of the time when families are large. A node takes 80 or 136 bytes; flat arrays were not tried.
- The decided share never falls, but it is no forecast: each division halves a share, so it passes 99% long before the end.
- The minimal sets of the smaller sizes are held one by one on each worker. Only the largest size is factored throughout.

## The race on a mesh that the bounds solve quickly

With the race, playback.yaml took 248 CPU s on 32 busy cores, against 40 in 0.2.0. Letting the bounds start alone after any cheap size lost on `hedge-above-counter`,
which was unfinished at 336 CPU s against 81: there the families had won the cheap size. So the bounds start alone only after they have won one, and the batch starts
again with the families if they then take long.
