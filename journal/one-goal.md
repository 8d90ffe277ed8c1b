# One goal for the search for witnesses

## The problem

The listing of size 3 on aws-cells had not ended after 45,000 CPU s on a cluster, and its progress predicted over 300,000. The bounds allowed 8,712 hypotheses, of which 7,697 are
results of the nine-way joins in its cells. Their cheapest witness paths assume no true counter test, so `HypothesisGroups` took them for independent and gave them 90 searches. Each of
those repeated the divisions of the 35 crashes that exhaust a budget.

## Method

A campaign ran on the simulated clock until its first listing of size 3, and that job was replayed on the recorded lineage. Large searches were sampled: each generation of jobs kept 20 to 50
families, chosen by their number of sets and weighted by the inverse of that chance. Such an estimate varies by a factor of two between seeds, and misses a heavy tail. Each figure is one run on a loaded machine.

## Options

| listing | with groups | one goal |
| --- | --- | --- |
| aws-cells, size 3 | over 100,000 CPU s, from 10 of the 90 groups | over 27,000 |
| first-night-saga, size 3 | 2,900 million units | over 1,000 million |
| first-night-monolith, size 3 | 180 million | 58 million |
| wikimedia-render, size 3 | over 527 million | over 115 million |
| hospital-portal, size 3 | over 316 million | 98 million |
| first-night-dubbo, size 2 | 16 million | 11 million |

"Over" means that the sample was stopped shortly before its end.

- **One goal, chosen.** It won even on first-night-monolith, for which [the groups were made](witness-search.md). That measurement is older than the lanes, which decide a set for all hypotheses
  at once. So the product of the divisions now ends at small families, while each group still pays for the upper ones. Commit 8c0f5d18 has the groups.
- **Groups without windows, and one search for the runs with a true test.** Not built: it keeps 90 searches over the triples of crashes, and needs another bit in each label.

I had expected that a better criterion for independence was needed. No mesh was found on which any groups pay.

## With it

- **The lanes name their hypotheses.** Each set that reached one was derived again for up to 32 classes, although nearly all of those hypotheses had a witness. On hystrix-cached that, with the choice of the classes, took half
  of the samples of a profile. Now a set is derived if a hypothesis has no witness, or if it is the 1st, 2nd, 4th or 8th set and so on with that key. This is sound whatever the keys are: the set is deferred, and while the search has no
  witness at all, every class is derived.
- **Only the faults of undetermined sets are deferred.** A family from the lanes was deferred whole. In a proof all smaller sets are determined, so the lanes derive each set whose faults a run can reach, and the other sets run as a subset does. So the deferred
  family keeps only the faults that occur in an undetermined set.
