# Decision diagrams and SAT against the bounds

## Problem

The solver uses interval bounds with branch and bound (guarded-solver.md). Decision diagrams and SAT had been dismissed by an
estimate. Both are now built, in `benchmarks/`, and raced on one task: given the lineage of a complete campaign for one request, list
the minimal failing sets up to size k.

That is the easier of the solver's two tasks. On playback.yaml at k=3 it took about 1 s of a campaign's 127 s of solver jobs; the
rest finds or rules out hypotheses. Neither design was built for that. Both discard an outcome that reaches a hypothesis, and
both check every candidate with the product's `Deriver`.

## Designs

**Diagrams.** Each rule has one multi-terminal diagram from sets of at most k faults to sets of (result, duration, counter events).
Crashes come first in the variable order. A rule's drops are numbered from its own start and shifted during `apply`, so all
attempts use one diagram. A counter test has both results until a false alarm makes the solver track its counter. The kernel is
our own 150 lines, because it needs multiple terminals, a bound on cardinality inside `apply`, and shifts. No BDD library was tried.

**SAT.** The call tree is unfolded into a circuit on Sat4j: one literal for each result, a binary word for each duration, and a
sequential counter over the faults. A tracked counter's test compares its start with the time of the Nth addition. In the lazy form a
handler is a stub, with its fault-free outcome or any outcome at the cost of one fault, until a false alarm reaches it.

## The race

`benchmarks/run solvers.SolverRace MESH -k K --timeout-s 90 --expected FILE`, at 0f5ea2f, with an 8 GiB heap. Seconds on one thread: the median
and range of three alternating runs. A design that passed 90 s did not run again. Four races shared four cores of an AMD EPYC machine
whose load average was 20 to 70, so a factor of 2 means little. The campaign warms the product's code; the others' first run is cold.

| mesh | k | sets | bounds | diagrams | lazy SAT | eager SAT |
| --- | --- | --- | --- | --- | --- | --- |
| example | 3 | 62 | 0.07 (0.02 to 0.14) | 0.06 (0.05 to 0.32) | 0.13 (0.07 to 0.29) | 0.18 (0.12 to 0.98) |
| playback-small | 1 | 3 | 0.04 (0.02 to 0.10) | 0.12 (0.04 to 0.47) | 0.76 (0.57 to 1.4) | 11 (7.9 to 12) |
| playback-small | 2 | 55 | 0.13 (0.07 to 0.27) | 0.62 (0.59 to 1.8) | over 90 | over 90 |
| playback-small | 3 | 688 | 0.79 (0.30 to 1.0) | 30 (22 to 41) | over 90 | over 90 |
| playback-small | 4 | 4,107 | 6.9 (6.1 to 12) | over 90 | over 90 | over 90 |
| playback-tight-small | 3 | 1,822 | 0.64 (0.26 to 1.1) | 18 (18 to 23) | over 90 | over 90 |
| playback | 1 | 3 | 0.13 (0.08 to 0.19) | 0.53 (0.34 to 1.7) | 2.7 (1.7 to 2.9) | over 90 |
| playback | 2 | 42 | 0.30 (0.21 to 0.32) | 26 (19 to 26) | over 90 | over 90 |
| playback | 3 | 603 | 2.0 (0.77 to 3.3) | over 90 | over 90 | over 90 |
| playback-wide | 2 | 3 | 0.16 (0.11 to 0.52) | 24 (18 to 27) | over 90 | over 90 |
| generated | 2 | 28 | 0.12 (0.10 to 0.26) | 1.5 (0.96 to 8.1) | over 90 | over 90 |
| generated | 3 | 289 | 1.7 (1.4 to 1.9) | over 90 | over 90 | over 90 |
| chinese | 4 | 36 | 0.03 (0.02 to 0.12) | 0.05 (0.05 to 0.22) | 0.18 (0.13 to 0.29) | 0.21 (0.18 to 0.83) |
| baobab1 | 4 | 72 | 0.32 (0.14 to 0.35) | 0.62 (0.47 to 1.1) | 2.2 (2.2 to 5.8) | 2.7 (1.9 to 5.8) |
| baobab2 | 4 | 395 | 1.0 (0.39 to 2.5) | 0.29 (0.18 to 1.5) | 2.2 (1.3 to 3.2) | 3.0 (2.4 to 6.4) |
| das9204 | 4 | 0 | 0.02 (0.02 to 0.03) | 0.06 (0.06 to 0.18) | 0.11 (0.10 to 0.17) | 0.11 (0.06 to 0.57) |
| das9204 | 7 | 2,304 | 0.34 (0.30 to 0.81) | 0.23 (0.19 to 0.89) | 1.5 (1.5 to 2.2) | 1.9 (1.2 to 2.6) |
| baobab1\* | 5 | 472 | 0.56 (0.50 to 0.68) | 0.20 (0.19 to 0.44) | not run | not run |
| baobab1\* | 6 | 2,684 | 9.6 (8.9 to 13) | 1.9 (1.2 to 2.6) | not run | not run |
| baobab1\* | 7 | 17,432 | 45 (42 to 51) | 6.4 (5.6 to 8.1) | not run | not run |
| baobab2\* | 6 | 4,805 | 11 (10 to 14) | 1.7 (0.86 to 1.9) | not run | not run |

\* At 66017d1. The generated mesh is `ldfi mesh generate --services 60 --points 800 --seed 4105`. The rows from chinese on are Aralia fault trees,
run with `--include 'crash:e*'`. Every answer equalled the expected file or, where there is none (generated, and k above 4), that of the bounds.

On the 400 hostile meshes of seeds 1000 to 1399 at k=3, one run each, the bounds took 8.0 s in all, the diagrams 19 s and lazy SAT 159 s,
with four stopped at 10 s. The diagrams were faster than the bounds on 155 meshes and SAT on 20. No answers differed.

## Decision

The bounds stay. On the playback meshes the diagrams are 3 to 5 times slower at the smallest sizes and 30 to 150 times at the largest that
they finish. Each further fault multiplies their work by 30 (playback-small: 0.03, 0.8 and 25 million steps of `apply`) to 60
(playback: 0.6 and 34 million). That extrapolates to 2 billion steps, or about half an hour, for playback at k=3.

A diagram must represent every delay of every passing set, and nearly all sets pass. At k=2 the gateway's diagram has 500,000 nodes and
13,000 terminals, to find 42 sets. The bounds discard those sets without telling them apart. Fusing the copies for retries and nested
spans might save a factor of 5, by estimate, which would not change the order.

**The diagrams win on fault trees from about k=5, by 3 to 7 times.** These have only shared crashes and hardly any timing. The diagrams' work then
only doubles with each fault, while the bounds' time grows 5 to 17 times. That is not the main job, and the gain is seconds,
so the product has no second solver.

## What each change gained

Single runs, on the loaded machine.

| design | change | before | after |
| --- | --- | --- | --- |
| diagrams | Decide a counter test in the rule that encloses all uses of its counter, not at the root. With it, widening merged event times. | playback-small, k=2, widened: 11 s, with 24,143 outcomes in one terminal | 0.9 s at the same precision |
| diagrams | Drops before crashes in the order. Rejected. | playback k=2 and playback-small k=3: 25 to 38 s | both over 50 s |
| diagrams | Merge a large diagram's durations into n equal intervals, and raise n after a false alarm. Rejected. | playback, k=2: 34 million steps | 4.8 million at n=1, but the empty set was an alarm until n=16: 32 million in all. playback-small, k=3: over 40 s, at n=256 |
| diagrams | The same with geometric intervals, which keep the fault-free duration exact. Removed; it is `widened_diagrams` at 7046259. | medians of three: playback-wide k=2 20 s, playback-small k=3 27 s | 13 s and 27 s. playback-tight-small took 43 million steps instead of 22 |
| SAT | Stubs | playback-small, k=1: 360,000 clauses, 11 s | 52,000 clauses, 0.8 s |
| SAT | Luby restarts and simple clause minimization, the best of five settings | size 1 on playback-small's lineage for k=2: 30 s | 14 s; size 2 unfinished after 150 s with each of the four new ones |
| SAT | Allow a drop only where its attempt is made. Rejected. | 8,300, 7,100 and 4,400 conflicts with three settings | 5,400, 5,900 and 5,000; size 2 still unfinished |
| SAT | CaDiCaL 1.5.3 as a new process for each call, with all 55 answers blocked in advance. A trial only. | Sat4j: playback-small, k=2 unfinished | about 85 s, of which the last proof alone took 12 s |

## Wrong guesses

- **That diagrams would not get through the unfolded tree.** With shifted variables the tree is never unfolded, and playback.yaml at k=2 finishes. The
  other half of the estimate held: durations do not collapse.
- **That intervals would rescue the diagrams.** Even one interval for each result saves only a factor of 7, and it charges the empty set with
  the delay of k faults. The bounds avoid that because each interval carries its cost.
- **That Sat4j was the reason why SAT lost.** CaDiCaL's last proof alone takes about 100 times as long as the product's whole answer. The formula
  has 350,000 clauses for 266 points, and Sat4j took 2 to 4 ms for each conflict. Unary durations and a solver with integer variables were not tried.
- **That a stub with no fault always has a fault-free outcome.** A handler that does not run may have no observed one, so its clause used up a fault, and
  lazy SAT missed sets in 7 of 600 seeded cases. The first 24 had passed. The clause now applies only where the handler runs, and all 600 pass.
