# The replicated state

## The problem

Coordinators must agree on the search's state, restore it from a snapshot, keep their heap flat over a year of nights, and still notice a
late result that contradicts a verdict. The search's data structures change often.

## Snapshots replay results

| option | why not, or why |
| --- | --- |
| Serialize the search | A second encoding of every table, and each mistake in it is a silent wrong answer after a restore. |
| Keep the whole log | Unbounded, and full of copies and membership changes. |
| **Keep each campaign's applied results, and fold them again** | One code path. The cost is the restore time, about the 25 µs for each result that applying took. |

The same replay continues a campaign with a larger budget, and recovers from an exception in the fold: the result that caused it is not
in the history, so the campaign ends as an internal error instead of stopping every coordinator on every start. An `Error`, such as an
exhausted heap, is not deterministic, so it still stops the node.

## Ended campaigns leave the heap

We first planned a grace period, during which an ended campaign would keep its search for late copies. A bit set of counted tasks and the
key range of each stored chunk made that unnecessary: most late results are discarded by the bit, and a copy is compared with one chunk.

The first version encoded all exports at the end, under the coordinator's lock. That is a pause proportional to the campaign, and a
whole-run campaign has millions of experiments, so the experiments and deltas are now appended with each result. The price is that a running
campaign's snapshot holds its experiments twice. The failing sets are still encoded at the end.

`coordination.RetainedHeapBenchmark --max-faults 2 --slots 4`, coordinator and worker in one JVM, playback-small.yaml: 12.8 MiB after the first
campaign and 13.8 MiB after the hundredth. The 10 KiB for each is its status, until retention deletes it.

## Ids are not enough after a restore

Task ids and lineage versions are functions of the order of results. After a restore from a backup, the same campaign and task id can name
another experiment, and a worker's late result would be counted for it: a wrong answer with no trace. Random campaign ids do not help with a
rollback within one campaign. A digest on each task cannot be checked for closed tasks without storing it. An epoch works only if every repair
remembers to change it. So each leadership logs a nonce, replies carry (nonce, index), and a leader accepts reports only from a worker
whose position is in its own log. A deposed leader does not know its successor's nonce, so it must confirm its leadership before it resets anybody.

## Does the simulation see faults?

It passed on its first run, which proves little. So we planted faults, one at a time:

| planted fault | first seed that failed | invariant |
| --- | --- | --- |
| A copy is acknowledged as counted | 0 | counted once |
| The search counts as complete when no experiment is open | 0 | a verdict covers every set |
| The barrier does not wait for the workers | 1 | no verdict while degraded |
| The barrier lasts 15 s | 11 | no verdict while degraded |

An acknowledgement before the commit and a barrier that skips the coordinators are planted by `SimulationTest` itself. Seeds 1,000 to 10,999
passed in 298 s. The simulation has found no fault in the product so far. It models the log by its guarantees, so it cannot find one in
Raft, in the rejoin of an old disk, or in a race between threads.
