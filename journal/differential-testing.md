# Testing the search against the oracle

## The problem

A search that skips one case too many declares untested code safe, and nothing in its output shows that. The oracle gives
the right answer, but only for small meshes, so the cases must be small and still reach every pruning rule.

## What a case checks, and why

Comparing final answers is too weak. The search falls back to whole-run when it sees a contradiction, and then gives the
right answer whatever was wrong. Of the 25 deliberate errors in `MutationCheck`, about a third show only as distrust of an
honest target. So that is a failure too, and half of the cases run without an audit, which could also repair an error.

## What found what

| method | found |
| --- | --- |
| the first 4,600 seeded cases | no missed set; 4 needless fall-backs on opaque spans; about 0.3% of cases on which the bounds ran for more than 15 seconds; a predicted violation that was really missing evidence (cause-grouping.md) |
| 9,000 later cases | one answer that listed sets twice (seed 10178), and one more needless fall-back (13364) |
| reading the code, then writing a mesh for the doubt | one wrong answer: a run that lost its attribute test stood for its whole request class |
| `MutationCheck` | a gap in the cases: 900 hostile meshes did not detect a bound that covers the runs of other crashes |
| 1,500 cases with ten kinds of lie | no answer that contradicted a run, or differed from the oracle after a lie was seen |

Hostile meshes rarely need two different sets of crashes to break one span. Random fault trees do: the same error shows in 4
of the first 454. One case in 16 is now a fault tree, and all 25 errors are detected within the first 704 seeds.

A 26th error, a cache of bounds that ignores excluded faults, makes the search loop instead of giving a wrong answer. It
was removed, because `MutationCheck` cannot count a timeout: a busy machine causes those too.

## Cost

The oracle dominates. Choosing k=4 by the number of points in the first request's fault-free run was a mistake: retries and
other requests multiply that number, and a few cases took minutes. The choice now counts the oracle's runs at k=2. Running
the oracle once for all requests that agree on the attributes that the mesh names left 1,417 of 2,151 searches.
