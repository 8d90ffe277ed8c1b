# The leads on the cluster, its limits and its storage

Independent model testers of 0.6.0 left leads that nobody had reproduced, and the project's records had nine open rows. This is what became of those that could lose data or give a wrong answer.
"By reading" marks a conclusion without a run.

| lead | result |
| --- | --- |
| The scrubber reports an intact log | [Fixed](bugs/scrubber-reports-renamed-segment.md). |
| A snapshot drops a follower's queued write | [Fixed](bugs/snapshot-stops-slow-follower.md). |
| A departure counts as a death on a solver job | [Fixed](bugs/departures-count-as-job-deaths.md). |
| A failed barrier outlives its campaign | [Fixed](bugs/failed-barrier-outlives-campaign.md). |
| An unguarded call into a search, a large audit, or uncounted memory ends the coordinators | Fixed: [the guard](bugs/search-failure-ends-coordinators.md), [audits](bugs/large-audit.md) and [the heap](heap-exhaustion.md). The lineage of a warm start was not measured. |
| A failed write of the archive makes one replica discard its lineage | Fixed: `Campaign.switchSearchVersion` passes that failure on. |
| A cancellation or a budget after an upgrade drops findings | [Fixed](inherited-findings.md). |
| Retention deletes one part; a key with other parts resumes the first | Fixed by [groups](campaign-groups.md), which are compared before any part is resumed. |
| `report` deletes the reports in an outage | [Fixed](bugs/report-in-outage-deletes-reports.md). |
| A part is dropped, refused or missed by `cancel`; a resumed part breaks the next baseline | Fixed: [outages and refusals](bugs/outage-or-refusal-ends-run-with-parts.md), [`cancel`](bugs/cancel-misses-later-parts.md), [retries](bugs/retried-submit-leaves-parts-cancelled.md) and [baselines](bugs/resumed-parts-break-next-baseline.md). |
| `min_workers` after a scale-down, a restore or an interrupted `down` | Fixed by [the model of the fleet](fleet-model.md), and for [restores](bugs/restore-resets-min-workers.md). |
| `cluster up` undoes `set-min-workers` | [Fixed](bugs/pending-default-undoes-min-workers.md). |
| The marker of `--allow-lossy-upgrade` stays | [Fixed](bugs/lossy-upgrade-marker-stays.md). |
| `cluster down` kills a coordinator that writes its snapshot | [Fixed](bugs/cluster-down-kills-snapshot-writer.md). |
| A repair replaces a snapshot's digest first | [Fixed](bugs/repair-rewrites-intact-snapshot.md). |
| A count of sets passes 2^63 | Not reached: a mesh with 2 × 10^19 sets listed 265,000 of them in a minute. Such a count now exceeds a limit (`NodeTableTest`). |
| Replicas differ by identity hashes or by `Math.exp` | The first was not reproduced: a log of each of two searches gave equal experiments and sets under `-XX:hashCode=3`. The finder now uses `StrictMath`; no second platform was available. |
| In a read-only cluster directory, `cluster down` lowers `min_workers` | Refuted by reading: nodes write no pid file there, so that command stops none. |
| After `cluster-unavailable`, `report` fetches nothing | No loss, by reading: the result is incomplete, and the same `run` fetches the rest. |
| The end of `--max-duration` undoes a `cancel` | No loss, by reading: that resume has a spent budget, so the campaign ends again as incomplete. |
| The commit mark stops while a snapshot loads | No loss within the promise, by reading: only a follower acknowledges then, and its rejoin copies what it lacks. |

The other leads cost only time or availability, and were not followed: the turns of campaigns, Ratis's limit on pending writes and its single request thread, large answers from many workers at once,
the size of the retained state, a list that waits for end records, and the dashboard's lock. Reused lineage and the lanes belong to the search.

## The rows of the records

| row | result |
| --- | --- |
| Damage after a power loss looks like a torn write | [Detected now](bugs/unsynced-mark-hides-damage.md). One copy cannot be repaired. |
| A stale build gave `bugs-found` | [Fixed](version-checks.md). |
| A long entry gave `cluster-unavailable` | [Fixed](answer-outside-the-coordinator.md). |
| A resume indexes under the lock | [Fixed](bugs/resume-indexes-under-lock.md), except after an upgrade. |
| A restore on a replaced coordinator | Open. [No offline restore can know](bugs/restore-into-replaced-coordinator.md#a-backup-from-before-the-replacement-open), and nothing is lost. |
| One of three coordinators is dead, and another restarts | Open. [The survivor cannot tell](coordinator-rejoin.md#three-coordinators-one-dead-another-restarts) that from a rolled-back disk behind a partition, and the attempt lost an entry. |
| `submit` refuses a night of over 100 parts | Open, and not attempted. `run` queues the parts; a queue in the log would be a new feature. That night has not run to its end on 1,000 slots. |
| A very large lineage on workers of 512 MiB | Open. [A rerun](worker-memory.md#the-rerun-for-070) had no error in 39 minutes on four cores, but did not finish. |
| The only able worker confirms its own failure | Open; see below. |

Take two clusters in which only one worker can run the target. In the first its copy is intact, and the system fails under a fault. In the second the system is correct, and the copy fails in the same way under that fault.
All reports are equal, so any rule gives both the same result. A finding is false in the second, and a pass is false in the first. Withholding the verdict would leave every real defect on a single worker
unreported. So the finding is published, and the verdict names the worker.
