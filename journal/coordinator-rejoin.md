# How a coordinator rejoins

## The problem

Raft assumes that a member never forgets a term, a vote or an acknowledged entry. A wiped or rolled-back disk breaks that, and from
inside a rolled-back disk looks like an ordinary restart. With Ratis 3.3.0 alone, an old disk and a lagging peer had elected a leader
and lost 100 acknowledged writes.

Reading the source of Ratis showed that refusing to vote is not enough:

- **A forgotten term.** A coordinator that forgot its vote in term 7 accepts entries from the paused leader of term 6, and commits them.
- **A stale match index.** `FollowerInfoImpl.matchIndex` only grows. The leader counts a follower towards a majority for entries that
  it has lost, and `getNextIndexForInconsistency` keeps pushing the next index back up to it. That explains why an old peer never
  caught up under the leader that had known it.

## Options

| option | outcome |
| --- | --- |
| Remove the peer, wipe it and add it again | Known to work, but it needs a leader, so it cannot end a whole-cluster power cut. The voters also drop to two during every restart. Not built. |
| Start as a listener, then promote | Known to fail: the promoted peer refused to vote. |
| Run Ratis behind a vote filter | An interceptor can refuse `requestVote`, but candidacy can be stopped only through a test hook or a replaced RPC factory. The stale match index would also need a new term for each rejoin. Not built. |
| **Repair the disk before Ratis starts** | Chosen. Ratis runs unmodified, and its match index is true again, because the disk holds at least what it ever held. |

The rule is in `RejoinRule`. It is the recovery protocol of Viewstamped Replication, plus a case for when every coordinator answers.
The membership is static, so there is no joint consensus. The Raft group id is a hash of the addresses and the epoch, which fences
off a replaced machine and a coordinator that missed a recovery.

## The cost of a restart

A coordinator that was behind used to copy the whole snapshot and log, and to replay every running search before Ratis started. The times are from the
start of the process until it is active, with a running campaign of a million results (a snapshot of 299 MB), on four cores shared with the other two coordinators.

| design | time | of which the copy |
| --- | --- | --- |
| The whole copy, then the replay | 14.6, 15.4 and 16.2 s | 1.9 to 2.3 s |
| Hard links and the missing suffix; the replay runs beside Ratis | 4.6 and 4.6 s | 0.07 s |
| **Also the second digest check beside Ratis** | 3.4, 3.7 and 3.8 s | |

I expected the copy to dominate, but it was the replay. Appending to the files in place was rejected: with links, the replacement stays atomic and has one code
path. `RejoinRule` is unchanged. What remains is the JVM's start, TLS, and one pass of MD5 over the snapshot, which decides whether the disk counts as intact.
While the snapshot loads, the node refuses calls of workers and clients, which would otherwise wait for its lock.

Release 0.5.0 then added a trial of upgrades from before 0.4.0 to every start, which read the whole log once more. It now runs only if another search version started the epoch, and the snapshot's digest
is computed beside the start of TLS and gRPC. The two were measured only together, on three cores shared with two idle coordinators, with 117,000 results and a snapshot that was padded to 299 MB.

| from the start of the process until it is active | times |
| --- | --- |
| Before | 5.0, 5.1 and 5.3 s |
| After | 3.5, 3.5 and 3.8 s |

That **misses 2 s**, and the log is no longer the cause. With a log of 35 MB, the command line and the configuration took 0.5 s, TLS and the channels 0.75 s, the two servers 0.3 s, the scan 0.3 s and the start of Ratis 0.95 s.
A start loads 5,800 classes that the launcher's class archive lacks. An archive for nodes should remove most of that time. It was not built, because writing it would add several seconds to the first start of each release.

## Wrong first versions of the rule

- *A majority of the others is enough.* With five coordinators the leader may be outside that majority, and still count a forgotten
  acknowledgement. The leader must be among the answers.
- *The highest term among the answers covers every forgotten vote.* A candidate outside the answers can hold that vote and collect the
  last one afterwards. The rejoin waits two election timeouts first. Three coordinators do not need this, since all of them answer.
- *Report the disk's state until Ratis has started.* Ratis can acknowledge an entry before its `start` returns, so the report could be
  too low. The coordinator reports no state during that time.
- *Treat a damaged log as an empty disk.* Three damaged disks would then silently create a new log.

## Three coordinators, one dead, another restarts

This still waits. The survivor cannot tell a dead peer from one that formed a majority with the restarted coordinator behind a
partition. Three ways around it were considered, and none was built:

| idea | why not |
| --- | --- |
| A refused connection proves that the peer is dead | A firewall that rejects looks the same. |
| Shrink the voters to two while one is missing | Then the loss of either survivor stops the cluster even after the third returns. |
| Keep the last term and index in `/dev/shm`, as a witness that the disk is current | It needs a hook before every reply of Ratis, does not help after a reboot, and is wrong if the disk has run on another machine meanwhile. |

**Tried: let a majority rejoin.** The restarted coordinator took the most advanced of the two logs, as plain Raft would. The expected failure `RejoinRuleTest.oneOfThreeCoordinatorsRestartsWhileAnotherIsDead` then passed,
but `noCoordinatorStartsWithoutTheCommittedEntryAndItsTerm` lost a committed entry at seed 7 with three coordinators. `RepairSimulationTest` passed with that rule, so it does not guard this case.

**No rule can do better.** Let A restart, B run and C be silent, with A and B at entry 10. In one history C is dead. In the other, A and C acknowledged entry 11 while B was cut off; then A came back with an old disk, and the partition moved to C.
One old disk and a partition are both within the promises. A and B hold the same bytes and get the same messages in both, so if they elect a leader in the first, they lose entry 11 in the second. A crash of the leader during a
[replacement](standby-coordinators.md#what-remains) is the same case: one voter is dead, a second restarts, and the standby does not vote yet.

Starting the dead coordinator with an empty disk ends the wait, and five coordinators do not have it.

## Other things that Ratis does not do

| found in the source | what the coordinator does |
| --- | --- |
| A linearizable read skips the heartbeat round if one succeeded before at the same commit index (`ReadIndexHeartbeats`). A deposed leader would answer. | Asks a majority for its term on every read. |
| The watch for replication on all peers uses the match index. | The barrier asks every peer, and each peer first contacts all the others. That also catches a cut between two followers. |
| Segments are preallocated with zeros, so a torn write is a checksum error and the server does not start. After a power cut that can be every node. | Truncates the open segment, which makes it at worst an old disk. |
| After a write error the log stays failed, but heartbeats continue. | Closes Ratis and rejoins within the same process. |
| Its channels have no keepalive. | Replaces a silent connection when the peer answers on the other port. The first version replaced it whenever a peer returned, which also cut a leader's working connections. |
| An append is checked under the server's lock and written outside it. After a long pause, the buffered stream of one leader and the new stream of another arrive together. The fault tests found a follower that never appended again: `NavigableIndices` had started two appends at once, and chained every later one to the failure. The same class acknowledges a request without writing it if a pending one starts at the same index, and a vote can come between the check and the write. | Turns composed appends off, and handles all incoming Raft requests on one thread. |
| A repeated append is acknowledged at once if the entries are in memory, possibly before their sync. | Delays the reply until the sync (`AppendBarrier`). |
| A received snapshot is not synced. | Syncs it in `pause()`, which runs just before the rename. |
| The log appender reads a follower's next index twice, and a reply in between fails an assertion. That happened once in ten failovers. The replacement appender is not counted for commits, so the cluster looks healthy and cannot lose the other follower. | Skips that one request (`RatisRpcType`). The race has no test, since it cannot be triggered from outside. |
| A purge while a request is being built raises `RaftLogIOException`. Catching it was not enough: the entries read so far stay in a private buffer, and the next request fails an assertion. | Skips the request and clears the buffer by reflection (`RatisRpcTypeTest`). |
| Any other exception replaces the appender in the same way, and installing a snapshot drops queued writes without completing them. | A stalled leader steps down after 10 s; a stalled follower rejoins after 30 s. |

## Measurements

Two runs of four minutes, with 3 and 5 coordinators under a whole-run campaign, had 31 faults on coordinators in all: kills of one,
two and all, wiped and rolled-back disks, and pauses of up to 17 s. Of 199,880 results that workers saw acknowledged, none was missing from
the export and none was counted twice. With all three disks full, acknowledgements stopped; a leader was elected 1.4 s after the first
coordinator saw free space. In network namespaces, the cluster was healthy within 8 s after partitions of 8, 40 and 70 s, including the
start of the command that checked it.

With the rule replaced by "trust any disk that has a log", `RejoinIT` fails.

## One timeout of `RejoinIT`

At af5400b the test once waited 90 s in vain for the old disk and the lagging peer to report that they wait for the third coordinator. No
node's log was kept, so the cause is inferred: another test's cluster took a port of a killed coordinator, which then exited at its restart.

| hypothesis | evidence |
| --- | --- |
| A slow machine, or a hung node | No. If a report is in progress at the timeout, Awaitility adds a `TimeoutException` as the cause. The trace had none. |
| The old disk voted, or its copy was torn | Not found. Without an answer from all three, `RejoinRule` admits a node only if two others are active, whatever its disk holds. |
| A channel never reconnects, or a start deadlocks | Not found in 280 restarts of both nodes on threads, 80 as processes, and 4 runs of the test, on oversubscribed cores. |
| **A port collision** | Occupying one port gives the same trace. Of 10,000 choices of ports by another JVM, 34 overlapped those of the two nodes. Since e5b5fb9 locks a cluster's ports, none does. |

The test now fails at once if either node becomes active, and a timeout prints each node's state and the end of its log.
