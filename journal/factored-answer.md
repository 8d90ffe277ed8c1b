# Storing millions of minimal sets

## The problem

The first request of first-night-dubbo has 8,873,474 minimal failing sets. Release 0.2.0 sent each in a job answer, interned it in two
tables on the coordinator, sorted all for the export, and wrote 3.9 GB of JSON Lines, which every report then read twice. The campaign
took 4m21s on 5 cores, and writing its output another 2m15s.

## Options

| option | verdict |
| --- | --- |
| A list of products of fault lists | Not built. Competing searches and later enumerations report a set again, in other products, and exact counts need those overlaps removed. That takes an intersection test against every stored product, and subtraction fragments the products. The result also depends on the order of the answers. |
| A trie with shared subtrees and arrays of edges | Not built. A product of lists whose ids interleave needs a quadratic number of edges, because arrays cannot share their ends. |
| **A multi-terminal zero-suppressed decision diagram** | Chosen. Union and difference remove overlaps, equal sets give equal bytes, and sets that arrive one by one are factored by the same code. |

Faults are ordered by id. That is not the smallest order, since each call appears once for each kind of fault, but it needs no knowledge
of the target, a new fault does not reorder the others, and a traversal prints the lines already sorted. A leaf holds the seeds, findings
and requests of its sets. Counts are numbers of paths, and a finding's representative is the first path to its leaves.

## Figures

The first request of first-night-dubbo, with the solver of 0.2.0 in both columns, so that they show this change alone. One run each, on 5
cores of a busy machine. Both print the same sets.

| | list | diagram |
| --- | --- | --- |
| Output directory | 3.9 GB | 41 MB, of which the sets are 223 kB in 173,496 nodes, and the log 31 MB |
| From the end of the search to the end of the command | 2m15s | 5 s |
| CPU time in user mode | 1,262 s | 1,171 s |

Adding sets one by one costs 2.3 µs each. A directory of 0.2.0 is factored while it is read: `fault-sets` on the 3.9 GB one takes 158 s
in 720 MB.

With all 2,000 requests there are 19,740,414 sets in 860 kB, and the directory has 42 MB. On 32 idle cores `show` takes 1.1 s, `explain`
1.4 s, `compare` 1.0 s and `report` 3.5 s (medians of three). `report` took 5.3 s until its passes over the diagram ran beside the diagnoses
and in parallel, and `compare` 3.8 s until it stopped intersecting the sets of findings whose ids already match.

## Wrong guesses

- **The store was expected to be a large share of the CPU time.** It was 7%. The rest was deriving and tracing each set, which only a
  solver that emits products removes.
- **Counting by size for each service.** The map of services first made four passes over the diagram for each of 180 services, which was
  40% of `report`. One pass for each service, and one more for the smallest sizes of all faults, give the same numbers.
- **Merging on the coordinator is not free.** With all requests it was about 2% of the samples, but on one thread. No single step
  dominates it. Keeping a node's three fields side by side took a merge of 500 interleaved parts from 8.4 to 6.9 CPU s (medians of three).
- **An empty set of requests.** The table that removed duplicates had also dropped reports without a request. A differential test found
  that they now reached the search.
