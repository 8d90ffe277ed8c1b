# Keeping the answer out of the coordinator

## The problem

Every coordinator applies every entry, under one lock, and again after a restart. In 0.6.0 the state machine united all failing sets, counted
them for each request, and copied their diagram six times when a campaign ended. On 200 workers, one mesh kept the leader applying entries
for 180 of 286 s, and its stop took 69 s. Four other campaigns that were admitted exhausted the heap at every start. journal/bugs/ has a file
for each.

The rule now is that an entry costs its own size, plus a pass over the requests, the findings or the experiments. `EntryCostTest` bounds the bytes
that each entry allocates by that sum.

## The design

A worker deflates the diagram of its job. The coordinator reads it once, when it arrives, for the smallest sets and the requests of each finding, and
for the failed or open runs that it explains. It then appends the worker's bytes to the export, with small events for the rest: sets that were reported one
by one, corrections, confirmed findings and failed runs. The client folds these into the same diagram as before.

| question | choice | why |
| --- | --- | --- |
| Who unites? | The client, once, after the end | A background thread of the leader keeps the memory there, and each successor repeats the work. Not built. |
| While `run` waits? | No | The report also costs time for each node, so the deadline needs a reserve that grows with the answer anyway. With that, one union at the end is simpler. |
| How? | One traversal of all diagrams | Adding them one by one copies chains that the next one replaces: a tester measured 80 s for 13 million nodes. |
| Which finding does a set keep that is reported twice? | One that was reported by itself wins over a derived one | Keeping the first would need a search of all stored diagrams for each such set. Its cause comes from a run, so it is also the better one. |
| Who deflates? | The worker | Workers fetch the smaller sets by their digest, and two builds of zlib may give different bytes. |
| `--confirm all`, audits and request classes | Windows of 4,096 | A limit would have to depend on the heap and be logged, and would refuse campaigns that a budget ends anyway. |

The union caches its result for a set of positions in the inputs. A list as the key would cost its length at each step, so the key is two 64-bit sums of hashes.
It is looked up only where a chain enters a node with several parents. Without that, all pairs of n faults would take n² steps.

## Figures

The large meshes have three alternative archives, 409 findings and 512 request classes, so their diagrams share few nodes.

| case | result |
| --- | --- |
| examples/playback.yaml, 32 idle cores, five alternating runs | 8.3 to 9.1 s before, and 8.2 to 9.1 s after, with equal counts |
| 2.3 billion sets, one coordinator, 4 cores of a busy machine, one run | Complete within `--max-duration 120s`. No entry took 1 s. Another team's `status` took at most 4.2 s, against 2.1 s when idle. |
| 9.1 billion sets in about 20 million nodes, embedded, the same cores, one run | 28 s from the end of the search to the end of the command: 2 s to decode, 16 s to unite, 3 s to write, and 7 s for the reports |
| Three coordinators, 32 idle cores, `--max-duration 60s`, three alternating runs: before | Entries of up to 7.3 s, and `cluster-unavailable` with 0 experiments |
| The same, after | No entry took 1 s. `max-duration` with 409 findings and 3.5 to 3.7 billion sets. `export` gave the same counts, in 18 to 23 s and about 3 GiB. |
| 112 million sets, three coordinators with heaps of 1 GiB, all on 4 cores | No entry took 1 s. Complete and exact after 63 s, with 1.1 GiB in the client; `export` took 11 s. With `--max-duration 45s`, `run` ended after 44.3 s with the cluster's counts. |

In the case of 60 s the search stopped after 16 to 18 s, and `run` ended after 33 to 36 s. The reserve is sized for a busy machine, so an idle one leaves
time unused.

## Wrong guesses

- **Reports were made rarer, since they no longer merge.** With one report for 256 answers in place of 32, that last case ended with 1 of its 409 findings.
- **The merge of the chains was expected to dominate the union.** It is a sixth. Most of the time went into the hash table of the result's nodes, where each probe
  read another node. Keeping the hash in the slot took the union from 21 to 15 s.
- **Reading the stored diagram took 13 s,** all of it in a search for duplicate nodes, which change no set. Without it, that takes 0.5 s. The parse of the message takes 1.5 s either way.

## What still costs the whole answer

- A set that is flaky, or that loses evidence, makes the coordinator read every stored diagram again, one at a time. So does a failed run that was requested after the
  last report of its set, until a diagram explains it.
- The end of a campaign whose search has thrown replays its history.
- The inferred search lists its model's sets one by one. It ends with `limit-exceeded` if they cannot fit one result.

## An entry that exhausts the heap for a reason that nobody has found

[heap-exhaustion.md](heap-exhaustion.md) has the design.
