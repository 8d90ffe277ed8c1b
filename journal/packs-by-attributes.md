# Denser packs, and predictions that keep their claims

## The problem

Without probes, the planned witnesses of first-night-regional took nine rounds of 65 s, and those of uber-domains seven. Each witness of a round was labelled as new, left out for lack
of room, or *missed*: claimed by a pack whose run did not show it. For the misses, each pack's prediction was compared with its derivation one round later.

| mesh | what dominated | cause |
| --- | --- | --- |
| first-night-regional | Left out: 484 of 535 in round 7, at two claims in a pack | A witness needs two to four true attribute tests. A pack chose among six random classes of 1,200, and spent its 150 rejections on witnesses of other regions. |
| uber-domains | Missed: 976 of 3,200 claims in round 3 | The real runs had half the predicted spans, because they failed early in three ways that the prediction did not know. |

## What each change gained

The cells are the planned witnesses within three faults, from round 3 on, in `RoundBenchmark` on 200 workers with the searches and listings switched off. Each row includes those above it, and is one run.

| change | first-night-regional | uber-domains |
| --- | --- | --- |
| Before | 5,466, 6,952, 2,835, 1,127, 535, 207, 4, 1 | 2,788, 1,544, 610, 130, 7 |
| A pack takes the class whose attributes suit the most open witnesses, and tries those first (`RequiredAttributes`) | 5,488, 7,359, 1,809, 633, 139, 11 | 2,796, 1,574, 685, 136, 8 |
| No speculative drop of the last attempt of a hedged call | not run | 2,891, 1,194, 317, 26, 4 |
| An unseen true counter test is predicted to fail its call. So is an unseen failure that most other calls do not retry. Not measured apart. | 5,488, 7,320, 2,103, 586, 128 | 2,891, 841, 31, 1 |
| Four planning jobs, not 23, after a wave that had no room for a quarter of a wave of packs | 5,488, 6,962, 1,252, 220, 9 | Its waves have room. |

The rounds of playback.yaml, istio-layered, meta-tao and first-night-saga are set by chains of new hypotheses, and their plans end at most a round sooner or later. On playback.yaml the misses
of round 4 fell from 151 to 19.

No whole campaign was timed with these changes alone. Together with the other changes of the release, first-night-monolith took 519 s in place of 581 s, with equal sets and 8 rounds, but 1,455 runs in place
of 1,383. uber-domains completed two faults after 323 s in place of about 390 s, and was stopped there. first-night-regional was not run to its end.

## What it cost

With the old guess, a witness behind an exhausted budget seemed to exist and was missed. Now the planner tries to repair it, and then a search runs. Round 4 of playback.yaml takes 47 to 74 million units
in place of 22 to 34. That first made it fail the trial of the bounds, and the listings took 412 CPU s in place of 89, for the same 243 s. So a wave has twice the trial, and 23 planning jobs only from
20 million units on. playback.yaml takes 235 or 236 s and 6 rounds for seeds 1 and 2, with 63 to 101 CPU s on a loaded machine, and has the same sets.

More seeds showed that this still cost up to 11 s, so the prediction for counter tests [was undone](exactness-before-0.7.0.md#playbackyaml). That for unretried failures stays.

## What failed

- **Dividing the hypotheses among the jobs by their outermost attribute tests and fallbacks,** in place of a hash. It was meant to give 23 jobs the density of 4. first-night-regional had 4,962, 5,594, 2,603, 686 and
  93 witnesses with two such preconditions, and 5,682, 5,220, 2,918, 720 and 128 with one: no round was saved. Fewer new routes were found in round 3, and twice as many claims were missed.
- **Trying the witnesses whose attributes a pack lacks** gained 0 to 7 claims in a round. It stays, with 20 rejections, for targets that put all tests of a handler into one span.
- I had guessed that the misses of uber-domains came from budgets that borrowed attempts use up. Most came from the speculation itself.

## What stands in the way

- first-night-regional has about 13,000 planned witnesses within three faults, and a run that takes at most 18 s longer shows 30 to 45 of them. Its last witnesses probably abort the request, and so exclude each other; that was not counted.
- Several hundred witnesses beyond three faults stay for three more rounds on most meshes, at one or two in a pack.
- In one run of uber-domains, 120 early audits started beside 119 packs, and confirmations followed them. Some runs of round 7 then started 29 s late, and it took 66 s.
- The largest meshes then wait for the listing and the enumeration of size 3, which are solver time.
