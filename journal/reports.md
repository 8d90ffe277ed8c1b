# What a report shows, and what it may run for that

## Where the traces come from

A diagnosis needs a failing and a passing trace, and the campaign keeps neither. On the user's fleet an experiment costs 36 s.

| option | cost for 9 findings | outcome |
| --- | --- | --- |
| Run both traces again for each finding | 18 experiments | Rejected. It also runs fault-free requests that the campaign derived, which `experiment_count` would not list. |
| Log the traces of confirmation runs | none | Not built: it adds trace-sized entries to the Raft log and a section to the export. It is the remaining way to give a client without the target a tree. |
| Derive the traces from `lineage.bin` | none | Not built: it works only for structured targets, and would show a derivation where the reader expects a run. |
| Record the traces in the process that runs the campaign; otherwise repeat counted experiments | none when embedded; at most 9 plus one for each request on a cluster | Chosen. |

The recorder does not know an experiment's purpose, but a confirmation is the first run of a fresh target, so it keeps those
and the fault-free runs. The first version opened a second target factory for missing traces. For HTTP services that would have
started a second copy on the ports of the first, so the reports now borrow the campaign's factory.

The passing run is the fault-free one. A run of the set less one fault would differ in fewer spans, but it costs one run for
each finding instead of one for each request, and hides what the other faults did.

## Folding

One trace of playback.yaml has about 2,300 calls, and a crashed store is called from dozens of them, so "every span that
differs" is not short. The diagnosis is a backward slice from the root instead: changed results, the delays under a timeout, and
the additions behind a counter test. The counter rule is what connects the two halves of the cold-cache defect, which are in
different branches: the crash that skips `warmed += 1`, and the read that then runs.

What the first version got wrong, on playback-small.yaml:

| problem | change | rows |
| --- | --- | --- |
| Each retry of each ancestor had a row. | Retries with one result and nothing new become one row. | 18 to 14 for the pinned retry |
| A defect reached from two callers was told twice. | A sibling that fails through the same faults is not expanded. | 20 to 13 for the invalid fallback |
| "Every attempt failed" marked the last attempt as the cause. | The mark is on the step. | |

A retry has no counterpart in the passing run, so it is compared with the first attempt; otherwise its whole subtree would
count as different. On 700 hostile meshes, one diagnosis lacked one of its faults: a failed export had removed the span. Diagnoses
now say so.

## "Resolved"

Absence of an id is not evidence, and neither were two things that looked like it:

- **A complete search that covers the old set.** If a subset now fails for another cause, the old set is no longer minimal and
  the id disappears although the defect is there. In the extreme, a request that fails without faults resolves everything.
- **A rerun that passes.** After a rename the old fault ids reach nothing, and the run passes trivially.

Both give `unknown`. An `unknown` finding is carried in `comparison.json`; without that, one interrupted night would make
every finding new on the next.

## Warm start

All of the baseline's experiments except its audits are the guesses. playback.yaml at k=3 with one defect fixed and one
planted took 4 rounds and 1,128 experiments, against 10 and 1,119 for the cold baseline.

Three cases made it worse than a cold start, so they start cold:

| case | warm | cold |
| --- | --- | --- |
| playback-small.yaml with `--max-experiments 300` | no finding, no size complete | 7 findings, complete up to 1 |
| playback.yaml at k=1 after a baseline at k=3 | 991 experiments, as many as k=3 needs | not measured |
| a long chain of baselines | only grows: 9 experiments for the change above | |

Keeping only the experiments that added lineage would bound the chain without a reset. In a warm first round every worker
still has an empty graph, so only the coordinator's merge could tell which ones did; that is not recorded.

## The page

The data is one JSON element, and about 600 lines of plain JavaScript build the page from text nodes. A graph library was
not needed: a diagnosis is a tree of 5 to 25 nodes, and 1,000 services are readable as rows of tiles with the edges of the
selected one only. A finding's body is built when it is opened. The page for 1,000 services is 290 kB and loaded in 170 ms.
