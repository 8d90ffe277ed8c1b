# One run of a set that loses its spans stands for many request classes

## The problem

A run with incomplete evidence teaches nothing, so its set ran for each request class. The mesh `lost-evidence N` has N flags, and nine sets that fail its trace
export, which no flag affects. Times are those of `RoundBenchmark --job-time-factor 0.5` on 200 workers, one run each.

| mesh | before | after |
| --- | --- | --- |
| `lost-evidence 8`, two faults | 654 s, 18 rounds, 2,467 runs | 219 s, 6 rounds, 184 runs |
| `lost-evidence 16`, two faults | Stopped at 813 s. Its 589,824 runs would take 31 hours. | 261 s, 7 rounds, 210 runs |
| `lost-evidence 16`, three faults | not run | 263 s, 7 rounds, 242 runs |

**The limit is 144 s,** four dependent runs of 36 s: one without faults that shows the first attempts, one that shows their retries, one that fails the export, and the confirmation of
that failure. The campaign takes 1.8 times that. Its further rounds show the widgets that the first eight requests do not call, run the other eight sets, and audit the last size.

## The rule

The root's children are divided at the stage in which the run's failure originates: a *prefix*, usually the request, and a *suffix*, usually the exports. A run R of
the set F stands for the class C if all of this holds:

1. R's root has a result other than `pass`, and its cause is traced through a child of the suffix. The client's own spans are complete.
2. The suffix is known: each of its attempts has its spans in R, or `isDerived` holds for the lost attempts. It has no opaque span, bulkhead or run test, and the root is not opaque.
3. F and the given faults have no crash in mid-run.
4. Lineage derives the prefix under F without a hypothesis, both for R's request and for C, with the same children and results. It holds no final test.
5. C agrees with R's request on each attribute test of the suffix.
6. If the suffix adds to a counter or tests one, neither prefix has a counter test after the suffix's start. Both add equally to each counter that the suffix tests: as often before that
   start, and at the same times after it.
7. **The audit:** a second run of F, for a random other request that meets 4 to 6, has shown the same suffix and finding id.

## Why it is sound

*The prefix of C's real run is the derived one.* A derivation equals the real run up to its earliest hypothesis. The prefix has none, and one in the suffix is not earlier than the
suffix's start, by which the prefix's children have ended. Only abandoned work can see the suffix, and only through counters, which 6 excludes wherever they can matter.

*The suffix of C's run is that of R, shifted in time.* The root is not opaque, so equal results start equal children. By induction on the time since that start, each span
then does the same in both runs. It depends on its children's results and durations, on the faults, on attribute tests and on counter tests. Without a crash in mid-run a fault
acts alike at any time. Attribute tests agree by 5, and they are all known by 2. Counter tests see equal additions by 6 and the induction.

*So C's run fails with R's finding id.* The root has the same result, which is not `pass`: it fails whether or not it loses spans. The cause is traced through the suffix alone, which holds all
attempts of the failed call. Loss of evidence is behaviour, so the suffix loses the same spans. The id leaves out the kind of the outcome, because C may have no span to lose.

Conditions 1 to 7 stay true in later lineage versions, since a derivation without hypotheses never changes. A new attribute test splits the classes, and the sets are derived again as before.
A later run that meets 4 to 6 and has another suffix is a broken promise. Nothing is predicted to pass: the rule only adds failures, and each rests on two real ones.

## The checks

`DifferentialRun --family telemetry` has exports that read attributes and counters. Each condition was removed in turn:

| removed | what failed |
| --- | --- |
| the lost spans' tests (2), and `isDerived` (2) | seeds 33 and 1013 |
| 3 | `runWithACrashInMidRunStandsForNoOtherClass` |
| no hypothesis in the prefix (4); no later counter test (6) | `runStandsForNoClassWhoseAbandonedWorkIsNotDerived`. 1,200 generated cases had missed both. |
| equal results (4) | `runStandsForNoClassWithAnotherResultOfTheEntry` |
| 5 | seeds 4 and 14 |
| equal additions, and their times (6) | seeds 5 and 7; seeds 7 and 596 |

The exclusion of opaque spans, bulkheads, run tests and final tests was not removed. `auditDetectsAnExportThatReadsAnAttributeWithoutASpan` shows the audit.

## Options

- **The same hypothesis and `isDerived` alone** is unsound. What follows the hypothesis may test an attribute or a counter, and a root that reports `pass` may lose nothing in another class.
- **Learning the surviving spans** would close the hypothesis with one run in place of eighteen. Not built: the sets would get predicted causes, which
  [could be wrong then](bugs/predicted-cause-ignores-lost-spans.md), and nothing says which new alternative has caused the loss.
- **An audit among the `--audit` runs.** Those often start before the first incomplete run. The second run is proposed with the first, and takes no round of its own.
- Without a prediction of what a run will stand for, a round's witnesses would be one set for 32 classes. `CandidateSet` keeps one for each set and hash of inputs.

## What it costs

A false promise would be exposed less often, so [only meshes share runs](bugs/shared-run-hides-false-attribute-promise.md). On a target command, `lost-evidence` takes as long as before.
An independent model tester found that `explain` named no run for a shared set; it now does.

## What is left

- These still run for each class: a set with a crash in mid-run, a run whose root reports `pass`, and one whose failed export hides a hypothesis in its own lost spans.
- Each worker derives each shared set once for each class and lineage version: about 1 CPU s for nine sets and 65,536 classes.
