# One proof of each size, resumed from round to round

## The problem

In release 0.5.0 a listing, which is the family search for witnesses, cost 10 to 40 times as much as the search for failing sets, and each round repeated it. On 200 cores
without probes, finagle-hydration spent 1,400 CPU s in each of two rounds at k=2, and was unfinished after ten rounds. With probes, first-night-saga and linkedin-parseq did not finish k=3.

## Method

Each option ran on a recorded lineage: the deltas of a campaign, and the first job of one listing. To count rounds, the witnesses ran on the emulator, their lineage was merged, and
the listing was repeated. The machine was loaded, so the tables give *units* of `WorkMeter`, of which it did 1 to 2 million a second. Each figure is one run.

## Which hypotheses cost the time

| mesh | what the bounds still allowed | why it was costly |
| --- | --- | --- |
| finagle-hydration, no probes | 1,255, of which about 900 need an exhausted budget | Each of 20 groups repeated the division of the pools down to the same busy instances, which was 60% of its time. |
| first-night-saga, probes | 2,657 combinations of the client's final tests | 42 groups. Probes had also filled the client's rule with combinations that no run has, and each evaluation followed them. |
| linkedin-parseq, probes | 78 results of joins | They needed two calls that no request makes together, such as one for standard and one for premium accounts. |
| first-night-monolith, no probes | 344, mostly behind a crash that an earlier call would have met | These are independent, and groups suit them. |

## What each change gained

| change | case | before | after |
| --- | --- | --- | --- |
| Each bound has the requests that its true attribute tests allow | linkedin-parseq: hypotheses left after the probes | 78 | 0 |
| A join keeps the witness that the most requests can have | the same on a later build: hypotheses whose probes missed | 38 | 0 |
| One group for the hypotheses behind counters | finagle-hydration, size 2 | 22 groups; the one that was sampled had passed 34 million | 510 million in all |
| **Deferred families** | the same, until no witness is left | 510 million in each of 4 rounds (not run) | 510, 77, 14 and under 1 million |
| Lanes for small families, with a sample class for each hypothesis | the same | 4 rounds, 601 million | 3 rounds: 154, 21 and 1 million |
| | the same: hypotheses found in the first round | 234 of 350 | 358 of 368 |
| A hash table in `CounterBounds.countUsers` | first-night-saga seed 5, size 2 | 41 CPU s | 34, on a slightly later build |
| Probes leave a rule with many counter tests after 8 hypotheses for each | the same | 53 million | 39 million |
| | the same: failing sets of size 1 | 11 million before the lanes | under 1 million with them |
| Groups grow with the shared faults, and shrink with the size | a small flow of the generated company, size 2 | 41 and 37 million for two groups | 42 million for one |
| | first-night-monolith, size 2 | 4 million | 4 million |

Not measured apart: a memo of divisions for each goal, a shorter trial of the bounds beside probes, and making each listing of the next size a proof.

## The design

A run that reaches a witnessed hypothesis gets a second bit, and is no goal. If a family has such runs and no goal, it is *deferred*. All other sets are determined, and a derivation without
hypotheses never changes. So the next round searches only the deferred families: 80 of them in the case above. They are encoded by names, because every id changes with the lineage.

This needs all smaller sizes to be determined. A set with a fault that only a later version has then runs as one of its subsets does.

## What failed, and wrong guesses

- **Dropping the witnessed runs and flagging their tables**, in place of the second bit. Reasoned and not built: the windows would be narrowed without those runs, and could then refute them.
- **Remembering only the witnessed keys**, and seeking runs that pass them. Not built: it is unsound if a run was set aside for a hypothesis that is not its earliest.
- **That only the hypotheses behind counters share their divisions.** On finagle-hydration, a group of 64 that need two crashes and no counter had passed 139 million units when it was stopped.
- **Groups by the crash that a hypothesis needs.** On first-night-monolith a group of 16 crashes took over 30 s, against 2 to 26 s for 64 hypotheses. Their drops multiply too.
- **Dividing the goal once the crashes are fixed.** For one busy crash and two drops on finagle-hydration, 1 group took 46 million units and 16 took 38. 120 had passed 44 after a quarter.
- **Evaluating large pools, and first separating the faults that every goal run needs.** On a flow of the generated company it cut the families of two pools to a quarter, and gained no measurable work.
- **That a bound may take over the requests of one that it covers.** It kept its own witness, which those requests could not have.

With the later changes to the evaluator, the three listings of finagle-hydration took 96, 14 and under 1 million units.

## What is still slow

- **With probes, two meshes still miss 60 s at k=3.** Through `ldfi run` on 32 cores, in one run each of commit a2927b18, first-night-saga with seed 5 was unfinished after 156 s and 4,176 CPU s, and linkedin-parseq
  after 101 s and 2,709 CPU s. Both were complete up to two faults. Neither ran to 300 s. On a smaller machine linkedin-parseq went from its probes straight to the failing sets, with no listing.
- **The first proof of size 3 without probes.** On finagle-hydration it had passed 4,000 million units when it was stopped. A third of its late work was one busy crash with two drops: whether a budget
  runs out between two attempts depends on where each drop is. The client's own hypotheses, such as a timeout with a double charge, took a quarter of one such family. Runs with more faults could observe those.
- **Witnesses and failures are still two searches.** On first-night-saga each costs about the same, and they share only their upper divisions.
- A listing ahead of the next size defers nothing, and neither does one with mid-run crashes. Those are repeated.
- The largest flow of the generated company spent 6,400 CPU s on one listing of size 2, and 600 on its failing sets. That was before the larger groups, and was not measured again.
