# Repairs that may fail

## Recovery has two phases

An epoch on any disk supersedes its ancestors. So it may be stored only when the old epoch can acknowledge nothing more.

1. Each member takes the request as a lease, leaves Raft, and publishes the id of the recovery before it asks its peers.
2. The source stores the epoch when a majority has published that id. The others copy it.

No promise is written to disk. A member that crashes or whose lease expires must rejoin. No majority is active, so it needs an answer from
every voter, and the source shows either its recovery or its epoch. The 10 s of the lease therefore affect only availability.

| option | why not |
| --- | --- |
| Let the request expire | The epoch may be on disk already. |
| Let a log with a leader win over an unused epoch | After a power loss there is no leader. |
| Give the voters of a recovery a higher generation | The source of a failed recovery would undo later replacements when it returns. |

## The simulation

`RepairSimulationTest` runs the real `Rejoin`, `RejoinRule`, `Histories`, `RecoveryLease`, the plan of `Recovery` and the epoch of a restore.
Raft, the loops of `Lifecycle` and of the command, and the disk are modelled. A seed has 1,500 events: kills, pauses, lost answers, crashes
after a write, emptied and old disks, replacements, restores, and recoveries that overlap or are killed. Other events also run between a
node's question and its decision. A log that acknowledges must hold every acknowledged entry whose loss no repair announced afterwards.

It fails within its 300 seeds if the source needs no majority, if the lease ignores the plan, or if the rejoin does not wait for non-voters.

| it found, in the first version of these fixes | change |
| --- | --- |
| A member joined, acknowledged an entry and was emptied again, so it matched an old plan. | The plan names each member's `run_id`. |
| Two empty voters copied an unused epoch, although a replaced node had entries of it. | The logs of the non-voters count. |
| A majority of the previous generation acknowledged an entry while one of the next recovered. | A replica appends nothing once it has applied a replacement. The simulation models this guard, and no test runs it. |
| The only disk with the epoch of a failed recovery returned after the old epoch had gone on. | An unused epoch loses to a later term of an ancestor, also if it started in term 0. |

## What the simulation excuses

Both need half or more of the disks to be lost.

- One coordinator has no entry of its epoch, and all that have one are emptied. That looks like an epoch that has not been copied yet.
  No copy of the entries is left.
- The cluster goes on after the loss of a majority, and one of the lost disks returns with a later epoch or generation of its own history.

## A refuted lead

Ratis ignores a failure to close a full segment. No entry depends on that sync: `SegmentedRaftLogWorker.shouldFlush` syncs whenever the next
task is no write.
