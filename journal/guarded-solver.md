# The solver of the guarded search

## Problem

Given the lineage, find every set of at most k faults that reaches a hypothesis or derives failure. The design's prototype enumerated
crash sets and grouped the last drop: 530 CPU seconds for one request class at k=3, and about 100 hours at k=4. playback.yaml has eight
classes. Unless stated, the figures below are the summed times of the solver jobs for a whole campaign on playback.yaml at k=3, on a
shared machine whose load made them up to three times those of a quiet one.

## Designs

| design | result |
| --- | --- |
| Derive every reached set, with subtrees cached by the faults that touch them | Built, as the path without bounds. It wins on small targets with many counters: cases that took over 4 minutes with bounds take seconds. At tens of microseconds a set, k=3 on playback.yaml would take weeks of CPU time. |
| Clauses from whole runs, on Sat4j or a hitting-set solver | Built, in `benchmarks/`, as the monotone baseline. It is not exact, and does not finish (docs/performance.md). |
| Decision diagrams over (result, duration), or a SAT encoding with adders | Built, in `benchmarks/`, and raced in solver-designs.md. The diagrams finish playback.yaml only to k=2, and SAT to k=1. The diagrams win on fault trees. |
| **Interval bounds, with branch and bound** | Chosen: about 80 s at k=3 and 450 s at k=4, for all eight classes. |

The bounds are the slack bound that the design suggested, made sound for shared crashes: a bound counts its drops and its crashes, and
keeps the set of crashes that it can come from. Two spans share a crash only if it is in both sets. Most crashes are absorbed by a
failover, so their bounds lie inside a cheaper one and disappear. Soundness rests on the bounds alone. Witnesses, the order of branches
and the choice of tracked counters only affect time, which made the heuristics below safe to change quickly.

## What each change gained

| change | before | after |
| --- | --- | --- |
| The first version: one search for each rule's hypotheses | | exact on playback-small; playback.yaml had not finished its second round after 150 s |
| A hypothesis no longer stands for "any additions from now on"; abandoned work continues literally | single bounds took up to 7 s | the second round took 114 s, with 422 rules at the work limit |
| Observe what the bounds cannot rule out, with more than k faults, instead of proving it unreachable | 422 rules at the limit | about 165 |
| Charge the route to a rule with the bounds' own costs, so that fallbacks get witnesses too | 165 | about 115 |
| Remove earlier additions at any ancestor of the adding handler | 115 | 16 |
| One span for each attempt of a counted or long call, so that histories add (span-shape.md) | about 1,700 packs | about 950 |
| Keep the false tests of the route as assumptions, and check a hypothesis within its handler first | 32 rules at the limit | 10 |
| A true test rules out later false ones | 10 rules, unfinished after 200 s more | 4 rules; the campaign finished in 238 s |
| Repair past either of the first two additions, together with the packer of packing.md | 238 s | 79 s, and no rule at the limit |
| Branch on the crashes that the witness names before the rest of its set; widen only after costly alarms | playback-tight's enumeration: unfinished after 190 s | 96 s |

## Wrong guesses

- **That the crash sets would be the cost.** They were not: enumerating the failing sets takes seconds. Nearly all the time went to
  proving that some retry-budget history cannot happen with three faults, such as "refused, and then allowed to retry" at a call that
  nine others beat to the budget.
- **That it is cheaper to prove a hypothesis unreachable than to run it.** A place in a pack is nearly free, and a proof took minutes.
- **That tracking more counters always helps.** Each multiplies the bounds. Cutting the cap on event signatures from 256 to 64 took playback.yaml's last proofs from 28 s to over 400, and hardly helped the small cases that it was meant for. What helped those was giving up on
  bounds once they had cost as much as deriving every set.
- **That the remaining false alarms came from hypotheses in abandoned work.** Switching that path off changed nothing. The cause was one
  addition counted as early for the true tests and as late for the false one, inside one interval.
- **That counting the additions before a test measures progress.** A budget of two caps that count at two, however many calls compete.
  The denied tests have to count as well.
- **That a search tree always has many branches at its root.** A hypothesis behind one crash has one. Jobs now split at the first depth
  that has many.

## Wrong answers found by the differential test

- A run with incomplete evidence stood for its whole request class, although the lost spans held an attribute test. It now does so only
  if lineage derives the lost spans.
- The work limit could restart an enumeration whose sets were already in the answer, which listed them twice.

## Distrust

A contradiction could be answered by making one rule opaque. A hidden shared dependency would then often be explained away by the extra
context, and the verdict would rest on a lie that had been seen. The search falls back to whole runs instead. The price is that one lie
makes a large campaign incomplete.
