# How lineage reaches the workers

## The problem

In 0.2.0 the leader put deltas into poll replies, for every idle worker, and the poll is also the heartbeat. One campaign on a mesh with joins of
90 and 10,000 requests made the leader send about 11 GB to 200 workers, and 102 of them fell silent with no fault injected.

One campaign on `mesh generate --shape wide --request-count 10000` shows what the bytes were:

| part | bytes | compressed | who needs it |
| --- | --- | --- | --- |
| The definition | 3.2 MB | 0.24 MB | Every worker with a task |
| The graph, in 7 deltas | 2.1 MB | 1.1 MB | Every worker with a task |
| The scripts of 103 probes | 3.6 MB | 0.8 MB | One worker each |
| The log | 14.7 MB | 4.2 MB | The followers |

So more than half of the lineage was of no use to the worker that got it, and the definition was as large as the rest.

## The design

A poll reply holds a reference: a range of items and a SHA-256 chain over them. The worker fetches the items from a follower, in compressed
chunks, on a second connection, and uses them only once the chain matches. Every coordinator derives the same items from the log, so nothing
is copied to the followers for this, and a follower that is behind, damaged or of another history costs one retry.

| option | outcome |
| --- | --- |
| Followers serve | Chosen. They have the data, a port and a certificate. |
| Workers serve each other | Not built. It scales further, but each worker would have to listen on a port, and the followers' 80 MB/s give 200 workers the lineage above in 3 s. |
| A digest for each delta | Not built. The whole-run search publishes thousands of small deltas, so the references alone would grow with workers times lineage. A chain is one digest for any range. |
| A digest of the compressed bytes | Not built. Two versions of zlib may compress differently, and a worker may change servers within a blob. |
| Lineage only for solver jobs, and none for experiments | Not built. A worker reduces a trace to what its lineage lacks. Without it, each of 200 experiments would send a whole trace, 220 KB compressed, through the leader and into the log. So a worker fetches lineage with its first task, and workers that hold it get tasks first. |
| Blobs under 2 KiB in the poll reply | Chosen. A call costs about as much. |
| Pacing at 40 MB/s for each coordinator | Chosen, so that chunks cannot fill the link that Raft needs. A limit on calls in flight would adapt to the link, but a unary call does not tell the server when its reply has left. |
| Compressing the log's entries on the leader | Not built. It would run on the thread that answers polls. The worker compresses its result instead. |

On 200 machines, each capped at 1 Gbit/s, the leader sent 46 MB for that campaign and no worker fell silent. The changes were measured only together.

On 1,000 processes, 4.5 to a core and with heaps of 619 MiB, the campaign did not finish. Eighteen idle workers stalled for over 2 s just after the submission, when all
of them load the definition, and 30 more during the proofs. Then one solver job fitted no heap, and each worker that tried it was evicted or nearly so.

## Limits on a campaign

| option | outcome |
| --- | --- |
| End a campaign when the leader's heap is nearly full | Not built. G1 reports the live old generation only after a mixed or full collection, which a growing search gives too late. |
| End the largest when the stored bytes of all running campaigns pass a quarter of the heap | Chosen. With a heap of 288 MiB, a whole-run campaign ended at 72 MiB and 241,554 experiments, with its 8 findings and no election. Its live heap was 63 to 84 MiB. |

Resuming a campaign replayed its whole history in one entry. Now the leader first proposes entries that replay 512 KiB each. The partly replayed
search is only a cache, so no snapshot holds it. A leader also no longer steps down for an entry that its followers are still applying too: in 0.2.0 its
successor met the same entry and stepped down in turn.

With that rule in place, a mesh with 8.9 million minimal sets still stopped all three coordinators twice for 30 s, though with no election. An enumeration
reported its answers whenever their number had doubled, so one entry merged 2,000 diagrams. Now at most 32 wait once a batch has 100,000 sets, and they are united
before they meet the large diagram. On 64 workers the campaign fell from 170 to 111 s, and only its last entry, which writes the export, takes over a second: 5 s.
The price is 536 more experiments, 1,926 in all, because a set that is confirmed early may be displaced by a smaller one.

## Wrong guesses

- The graph seemed to be the bulk. The scripts and the definition were three quarters of it.
- Compressing results seemed unnecessary, since the leader sent 37 MB for the wide mesh on 48 workers. On a mesh of 1,000 services it sent 349 MB in 400 s,
  nearly all of it the log.
- Forty workers with five slots on six machines fell silent, which looked like a fault of the transport. The new log line showed replies of 27 bytes and heaps
  of 20 GiB: the benchmark had given each JVM its whole machine.
