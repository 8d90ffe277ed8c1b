# A search that exhausts a coordinator's heap

## The problem

Every coordinator applies every entry, so an entry that exhausted the heap ended all of them, and again at each start. An exception ends only its campaign,
because every replica throws it at the same entry. An `OutOfMemoryError` is not deterministic: it can hit one replica, or two at different entries.

## Options

| option | judgement |
| --- | --- |
| Limit the bytes that an entry allocates | Not built. The compiler removes allocations differently on each replica, and allocation is not retention. |
| Record the running campaign in a file, and skip it after two exits | Not built. Every coordinator still exits, and a kill looks the same as the error. |
| End the campaign locally, as for an exception | Not built. A follower that did so and later leads would drop the results that the healthy leader has acknowledged since. |
| A later entry that cancels the campaign as of the failed one | Not built. The replicas that had applied it would have to roll back. |
| Follow the campaign without a search, as for another search version | Chosen. That mode exists, keeps every experiment and finding, and adopts the leader's end record. |

## The design

`HeapGuard` catches the error, drops the search, and marks the loss as *local*. The mark is in the snapshot. A follower then changes nothing for the others: it adopts their end record,
and the campaign gets its full answer. A leader with the mark schedules no task and answers no read of that campaign. It logs a stop with `discards_search`. From that entry on, every replica
ignores the campaign's reports and resumes until an end record arrives, and all adopt that record, including its author. So all are equal again, whichever of them failed and when.

Other campaigns must not notice that replicas differ meanwhile. Their worker shares counted the running campaigns, and a replica without the search does not see a campaign end. The shares and the
limit of 100 now count the campaigns without an end record.

A resume starts a new search, whose task ids have another meaning. A restart discovery outdates what workers still hold. The fallback of `SearchGuard` had lacked that too.

Coordinators no longer run with `-XX:+ExitOnOutOfMemoryError`. An error in the scheduler or in Ratis restarts the replica within its process, and one that ends a thread or a gRPC channel halts the process.
The embedded mode passes the error on: its workers share the heap, and a resume with a larger one keeps the lineage.

## What the tests found

`HeapExhaustionTest` fails the search on a random subset of the coordinators, and then kills leaders, cancels and resumes. It passed 150 seeds. At first a leader that had adopted its own record
kept logging it, because it held the replaced campaign object.

**Wrong guess: the guard makes the limit on `--confirm N` unnecessary.** Without that limit, three coordinators with `--memory-mib 900` and 8 million selected sets, on three busy cores, collected garbage for over 80 s in one entry
before any error. The campaign then ended with `limit-exceeded`, 161 experiments and 3 findings, but one coordinator exited, because the error had also hit the thread of its log. The next try let a selection that cannot fit throw the error itself, at one set for each KiB of the heap. The same campaign then ended after 20 s, no coordinator exited, and another campaign finished beside it. After a kill of all three, the cluster was healthy in 22 s.
But a selection just under that limit [ended the coordinator](bugs/selection-limit-by-heap.md), so the fixed limit of 200,000 sets is back.

## Limits that act before the heap is full

The guard acts only after the collector has given up. `SizeLimit` counted the definition and the stored bytes, so the next step was to measure what else a search holds. Each row is the heap that was freed by dropping one search.

| campaign | stored | requested runs | held |
| --- | --- | --- | --- |
| playback, first-night-dubbo and istio-layered, guarded | 8 to 12 MB | under 50 | 7 to 10 MB |
| playback-small, inferred | 5 MB | 17 | 16 MB |
| playback, whole-run for 200 workers | 1 MB | 12,800 | 25 MB |
| A mesh of 40 calls with `--confirm 9000`, before its sets are reported | 0.1 MB | 10 | 11 MB |

So results are covered, but runs and selected sets that await a result were not. They now count 1 kB each, toward a second limit of half the heap.

| option | judgement |
| --- | --- |
| The leader ends the largest campaign when the live heap passes a threshold | Not built. G1 knows the live size only after a full collection, and an end frees nothing that ended campaigns hold, so it could end every campaign in turn. |
| A limit on the sum, checked by the state machine | Not built. A replica that has lost one search would get another sum, and end other campaigns. |
| The leader logs a stop when the estimates pass the limit | Chosen. The campaign keeps its whole result. But one answer can select 200,000 sets before any stop. |
| Each entry carries the heap that the leader has free, and a selection beyond that ends its campaign | Chosen too. It needs no state, every replica and every replay gets the same value, and a resume with a larger heap continues. |

**Wrong guess: 2 kB for a requested run,** from the third row. 32 such campaigns ran on a real coordinator in 459 MB, which is 1.1 kB for each run, so that figure would have ended campaigns that fit.

Each row below is one run on four busy cores, with `--confirm 1900` on a mesh of 8 million sets in 101 findings.

| case | before | after |
| --- | --- | --- |
| One campaign, `--memory-mib 400` | The coordinator exited. | `limit-exceeded`, complete up to 2 faults. Another team's campaign passed. |
| Seven campaigns, `--memory-mib 900` | One entry took 27 s, and `status` and another team's campaign failed. | Six ended and one went on, with one coordinator and with three. No `OutOfMemoryError`; the longest entry took 3.7 s. |
| One campaign, `--memory-mib 1464` | | It goes on. |

## What stays

- The limits follow [the smallest heap](bugs/small-follower-exits.md) and an estimate. A coordinator that restarts with less memory than its state needs, several large selections in one entry, or a cause that nobody has found can still fill a heap. That stalls the coordinator until the
  collector gives up, and can end it through another thread. And the campaign whose entry fails need not be the one that filled the heap.
- A campaign that the guard ends keeps only one failing set for each finding.
