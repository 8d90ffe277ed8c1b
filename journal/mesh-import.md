# Importing a mesh from traces

**Problem.** The complete search needs a mesh, and the only way to get one was to write it by hand.

**Decision.** Two passes over the spans, grouped by trace in a temporary file. The first learns which endpoint each kind of client span reaches, since a refused or lost attempt has no server span.
The second reduces each handler to a *shape*: its calls, their failures and their overlaps, without times. All inference reads the distinct shapes, so its cost does not depend on the number of traces.

Only the chosen options were built, so the others have no numbers.

| question | chosen | rejected |
| --- | --- | --- |
| Provenance | A comment beside each value | New keys would need a new version of the format. But a finding cannot name its assumptions yet; the verdict only says that there are some. |
| A failure that was survived once | Only that kind of failure is tolerated | All kinds would hide a fallback that misses timeouts. |
| Parallel calls that each failed harmlessly | A quorum, if all branches are like that | Independent optional calls would pass the loss of all copies of a log. |
| Endpoints without a route | The first segment of the path | Merging many siblings still copies the names of a few users. |
| An unknown timeout | 10 minutes | The longest success would make an unseen retry on timeouts work. |

**The check** interprets the steps of one endpoint with each shape's results. The emulator was not used: it cannot refuse a single attempt, and a whole trace with lost spans has no fault set.

**Measured** on OTLP files of 395 MB for a million spans, on 3 cores that other work shared. Parsing and both passes use one thread.

| spans | JVM options | time | peak memory |
| --- | --- | --- | --- |
| 1 million | none | 17.0 s, 14.7 s | 5,042 MB, 4,395 MB |
| 1 million | the launcher's: `-XX:+UseParallelGC -Xmn256m` | 10.9 s, 11.0 s | 371 MB, 369 MB |
| 10 million, from a pipe | the launcher's | 124 s | 536 MB |

`MeshImportTest` gets exactly the failing sets of a nine-service mesh, up to size 2, from 800 runs with up to three random faults.
From 300 runs of playback.yaml (1.3 million spans), the mesh has a counterpart of each of the original's 3 failing sets of size 1, and 1,324 further sets for one request. So few runs
show few of its 680 calls failing, and the rest are assumed to have no retry. Size 2 was not compared.

**Wrong guess.** That a client's peer names another service. In Zipkin's SmartThings trace, each Cassandra cluster has the name of its owner, which made queries calls of a service to itself.

**Open.** Branches that depend on data, not on an attribute, all run in the mesh. A sequence inside one parallel branch becomes further branches.
