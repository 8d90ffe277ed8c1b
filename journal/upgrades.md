# Opening stored state with a changed search

## The problem

The state is a fold of results by the search, so a log meant something only to the code that wrote it. A checksum of each open task
stopped a changed build with an internal error, but it did not cover closed tasks, nor a job whose bytes were the same and whose meaning was not.
The stored fixtures had to be written again after every change of the search, so they protected nobody.

## Options

| option | why not, or why |
| --- | --- |
| Keep every old search in the code | Each release would carry all earlier solvers. |
| Refuse, and ask for a backup with the old version | A killed embedded run has no snapshot to take it from. |
| Log each campaign's export at its end | It doubles the log, and does nothing for running campaigns. |
| Feed the stored observations to the new search | No experiment is repeated, but a fix to trace reduction would leave the wrong lineage in place. |
| **Keep the counted experiments, start again, and run them as a warm start** | Only the experiment and the judgement must keep their meaning. The cost is one more run of each experiment whose trace is needed. |

The search version is a digest of the sources, not a constant: a forgotten increment would be a silent wrong answer, and a needless one costs
only a restart. Each report now carries its experiment, about 100 bytes for each fault on playback.yaml. The history does not keep that copy.

The digest is taken after comments and white space are removed. A digest of class files without debug information would depend on the compiler, so two builds of one
release could not form a cluster. Ant's `stripjavacomments` was not tried, since the sources have text blocks; a test compares the syntax tree of each copy with its source's.

## What the first design missed

- Replicas diverge. One whose snapshot holds a verdict sees an ended campaign; one that replays the same entries under the new version
  cannot check the verdict, and sees a running one. So an upgrade starts an epoch, and all coordinators copy one snapshot and log.
- For the same reason the new version may number later campaigns differently, so a report also names its submission key's hash.
- A campaign that had spent `--max-duration` would have ended again at once, with none of its findings confirmed. The duration starts again.
- Lineage named the experiment that showed an alternative by the order of delivery, which is no longer the order of counting.

## Keeping the lineage

The rejected option above, feeding the stored observations to the new search, is now built for the guarded search. Its objection was that a fix to trace reduction would leave wrong lineage in place.

| what says that stored observations are still valid | outcome |
| --- | --- |
| A digest of the sources that produce them | Those include the lineage graph, which nearly every release changes. Not built. |
| A field in each log entry | Release 0.5.0 wrote none, and would need a special case. Not built. |
| **A constant in the first 16 bits of the search version** | Chosen; its value is that of 0.5.0's digest. `EvidenceVersionTest` hashes 560 reduced traces of fixed meshes, and gives the same digest with the jar of 0.5.0. It runs no probes. |

- An observation holds only what the worker's lineage lacked, and may continue from a state that was copied between two deltas. One delta for each observation would repeat the copying 900 times.
  The graph instead keeps an alternative whose source is missing, copies, and tries again.
- A snapshot's history names tasks and not experiments. Results are matched by their judgements, and a wrong match changes no fact.
- An inherited run counts as known, but not as a result of this version. So findings are confirmed again, and only outcomes are compared. If a known run cannot be derived, the inherited runs may run again.
- The whole-run and inferred searches still repeat what they need: their observations number points by deltas that the log does not hold.

A running campaign of 0.5.0 on playback.yaml, with k=3, 200 slots and a delay of 3 s, was upgraded to a build with another solver. Both answers equal the expected file.

| campaign | counted before | run again | all runs after the upgrade |
| --- | --- | --- | --- |
| With probes, stopped by SIGTERM | 394 | 4, all confirmations | 350 |
| Without probes, coordinator killed | 768 | 6, all confirmations | 180, of which 120 are the audit |

The first entry of the new version took 1.0 s to apply in the second case.
