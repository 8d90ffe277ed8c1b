# Importing a mesh from traces

**Problem.** The complete search needs a mesh, and the only way to get one was to write it by hand.

**Decision.** Two passes over the spans, grouped by trace in a temporary file. The first learns which endpoint each kind of client span reaches, since a refused or lost attempt has no server span.
The second reduces each handler to a *shape*: its calls, their failures and their overlaps, without times. All inference reads the distinct shapes, so its cost does not depend on the number of traces.

Only the chosen options were built, so the others have no numbers.

| question | chosen | rejected |
| --- | --- | --- |
| Provenance | A comment beside each value | New keys would need a new version of the format. |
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

## The round trip

`ImportRoundTrip`, 400 runs, seed 0, first request. Each cell is the missed sets of the original, and then the extra sets of the import.

| mesh | exported | size 1 | size 2 |
| --- | --- | --- | --- |
| playback | Deployments, VirtualServices | 0 of 1; 26 | 0 of 19; 47 |
| first-night-saga | the same | 0 of 765; 34 | 1 of 725; 9 |
| istio-layered | the same | 8 of 9; 2 | 33 of 44; 9 |
| grpc-scatter | the same | 2 of 7; 22 | 21 of 41; 7 |
| first-night-saga | with `--limits` | 0 of 765; 34 | 0 of 725; 9 |
| istio-layered | with `--limits` | 0 of 9; 4 | 0 of 44; 605 |
| grpc-scatter | with `--limits` | 0 of 7; 24 | 0 of 41; 2,271 |

A call that a breaker or a budget suppresses has no span, so only configuration gives those sets. The many extra pairs with `--limits` were not analysed.
Mapping Istio's `outlierDetection` to a breaker was rejected: it ejects one host, and a breaker would fail a call that it saves.

The first runs, on the small siblings, missed 4 of 5 sets of grpc-scatter and 12 of 108 of first-night-saga. The fixes below left 0 and 1.

| wrong guess | what showed it | now |
| --- | --- | --- |
| A quorum is all optional calls of a stage. | An unrelated optional call made 2 of 3 into 2 of 4. | The minimal fatal sets give its members and its size. |
| A call that outlasts its handler is not awaited. | So does the slowest member of a quorum. | A fatal set overrides that. |
| A handler that succeeds has survived its failed calls. | A hedged attempt, which was left out, had replaced the call. | A shape with an omitted success proves no tolerance. |
| The route with the fewest attempts is the pessimistic one. | It had a failover that the other route lacked. | The routes are intersected. |
| The status 503 is a refusal. | The gateway of `examples/http`, under the OpenTelemetry agent, got `failover: true` for its sticky retry. | It is `error`, unless Envoy's flags show a failed connection. |

Overlapping attempts count as hedged only if the client marks them. Guessing it from their start times would turn a parallel loop into a call that needs one success.

## Memory and time

On 2 cores of a loaded machine, with 500 bytes of OTLP for each span:

| change | 1 million spans | 10 million, from a pipe |
| --- | --- | --- |
| `DataOutputStream` for the temporary file | 13.9 s, 12.8 s, 12.5 s; 461 to 485 MB | |
| One reused `ByteBuffer` | 12.5 s, 11.3 s, 13.2 s; 433 to 450 MB | 107 s, 1,130 MB |
| Also `-XX:InitialRAMPercentage=0` | 12.3 s, 407 MB | 111 s, 486 MB |

The old generation started at a share of the machine's memory, and filled before its first collection. Parsing takes 45% of the main thread; a second thread was not tried.

**Open.** Branches that depend on data, not on an attribute, all run in the mesh. A sequence inside one parallel branch becomes further branches.

## Findings that rest on an assumption

A finding lists the assumed values of the calls that fail in its run. Running it again with each value relaxed was rejected on paper: `replicas` helps only together with `attempts` and `failover`, so
single changes would clear findings that do rest on them.

**Wrong guesses.** That `observed` was one fact: `map: {error: degraded}` only assumes that a timeout is fatal, so the comment now names such results. And that every verdict said that it was about a model: a campaign
with several parts, which is the default for an import, wrote each flow as JSON and lost the comments.

## A real application

The gateway of `examples/http` and Java ports of its seven other services ran as 11 processes under the OpenTelemetry agent 2.34.0. The port of the artwork service passes its context on, so three defects remain. `ldfi run --services`
finds them at k=1. An override adds the counter for the double charge, which no trace shows.

| traces | findings of the mesh | sets |
| --- | --- | --- |
| 803, recorded during that campaign | The same 3 | 5 of the 6 real sets whose kind a mesh has, and no other |
| 84, recorded without ldfi while one process at a time was paused or killed | The same 3, and 4 more | The same 5, and 6 with `error`, which no trace had |

The sixth is `crash-during` on the ratings call: a real caller sees a closed connection, and one in a mesh waits for its timeout. The first import was useless, for these reasons:

| wrong guess | what happened | now |
| --- | --- | --- |
| A server's parent is its client. | ldfi's proxies replace the parent's id, so each service became a flow, and all callees one peer. | `OrphanLinks` matches by path and time. |
| The path identifies an unreached callee. | The images and the CDN both serve `/poster`. | The host and port count first. |
| An exception without "connect" in its name is an error response. | Java reports a closed connection as `IOException`. | An HTTP call without a status is `unavailable`. |
| No success is slower than the timeout. | A first call in a new JVM was. | A timeout that repeats counts. |

## Outlier detection

The sidecar refuses a call only when every replica is ejected. So `outlierDetection` becomes a breaker with the threshold of one host times the replicas, and only if `maxEjectionPercent` and `minHealthPercent` allow that.
Istio cannot express a threshold below the number of replicas. Exporting those breakers as outlier detection anyway missed 6 of the 44 pairs of istio-layered, so `--limits` writes them as Resilience4j properties.

| mesh, with `--limits` | size 1: missed; extra | size 2: missed; extra |
| --- | --- | --- |
| playback | 0 of 1; 31 | 0 of 19; 314 |
| first-night-saga | 0 of 765; 34 | 0 of 725; 9 |
| istio-layered | 0 of 9; 8 | 0 of 44; 473 |
| grpc-scatter | 0 of 7; 24 | 0 of 41; 2,271 |

The change that `mesh check` missed was to one of two routes of one caller, which the import merges. The first guess, a route that no trace uses, did not catch it. The mesh now lists the settings of both kinds of route, and the check compares them.

## Two threads

`benchmarks/generate_traces.py 1000000` writes 516 MB. On 2 cores of a loaded machine, only tokenizing it takes 3.1 s. Building trees took about 30% of the import, and the temporary file 20%.

| change, one run each on those cores | time | CPU time |
| --- | --- | --- |
| 0.5.0 | 16.7 s | 22.2 s |
| OTLP without a tree, and a second thread | 13.0 s | 22.9 s |
| Also a dictionary of span descriptions, and loops in place of lambdas in the reader | 13.2 s | 21.6 s |
| Also `-XX:FreqInlineSize=100` | 11.8 s | 18.2 s |

The load varied between those runs. On 2 idle cores, three alternating runs took 10.5 to 11.2 s and 400 MB before, and 6.2 to 7.2 s and 380 MB after. Ten million spans from a pipe took 50 s and 399 MB.
The profile is now flat, and the JIT compiler takes over a quarter of the CPU time.
