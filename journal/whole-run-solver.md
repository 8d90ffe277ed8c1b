# The whole-run solver

## The problem

The whole-run search serves opaque targets and every fall-back, so it may assume nothing but determinism. On playback.yaml
each run gives a clause of about 5,000 points, and size 2 has 95 million candidates over the 8 request classes. The solver
runs inside the coordinators' state machine, which must apply 20,000 results a second.

## Options

**A SAT solver.** Measured on the smaller formula of the monotone baseline, which has the same shape: Sat4j with a
cardinality constraint gave 3,548 candidates for playback-small.yaml in 174 CPU seconds. Trying the neighbours of earlier
solutions first did not help: one call of Sat4j then used the rest of the time. A solver that branches on the first clause
that is not hit gave 57,393 in 14 seconds, experiments included.

**A cursor (chosen).** Every minimal solution is a passing set one smaller plus a point that this set reached. So the
solver's state is the previous size's passing sets and a cursor over (set, point) pairs. A candidate costs at most k hash
look-ups to remove duplicates and settled sets, whatever the number of clauses. Nothing pending is stored, apart from a
window of 4,096 open tasks or 16 for each worker.

A set that adds an unreached point to a passing set is not run, but stays as a parent with that set's clause. Dropping it
is probably exact too, by the order in which faults take effect, but determinism alone does not prove it.

`benchmarks/run WholeRunScaling examples/playback.yaml`, which stores every passing pair as a clause, on a machine that
other jobs kept overloaded:

| experiments | 10,000 | 20,000 | 50,000 | 100,000 | 150,000 | 190,000 | 200,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| microseconds for each result | 120 | 51 | 42 | 71 | 54 | 54 | 76 |
| observation bytes for each result | 710 | 89 | 558 | 58 | 111 | 203 | 196 |

The first interval includes JIT compilation. Size 2 begins near 39,000, so 190,000 is 150,000 into it. These times include
two reads of the thread's CPU clock and a cold cache. Replaying 100,000 results of playback-small.yaml on one thread took 9
microseconds each.

## Observations

The full point list of a playback.yaml run is hundreds of kilobytes. Workers send the difference from a reference run,
and no points at all for a failing run or one of size k. The fault-free run alone is a poor reference, because a dropped
entry call renames every path. So a run that differs from its reference in more than 32 points is published as a reference
for its supersets.

## Request classes

A class runs its first request. When a run shows an attribute test on which the class disagrees, the other part gets a
copy of the cursor and of all settled sets, and requests only the open candidates again.

A run with missing evidence may have lost an attribute test, so it runs again for every distinct request of its class.
That is 2,000 runs for each such set of playback.yaml, which is small beside this search's other costs. Letting one run
stand for the class reports sets for requests that pass; `DifferentialTest` has the mesh, which the random generator had
not produced in 1,600 cases.

## Evidence checks

Every experiment pays for them, so they were measured on playback.yaml's 8,965 spans. A hash table of all sibling names and
three list classes for children took 0.76 ms. Pairwise comparison for up to 8 siblings, one list class, and sorting only
unsorted children took 0.50 ms together; they were not measured apart. The emulator's run takes 0.84 ms.

Times are deliberately not checked there. A target with wrong times has broken the `structured` promise, which must weaken
the reasoning; calling its runs missing evidence would report bugs that do not exist.
