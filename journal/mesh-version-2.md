# Semantics of mesh version 2

Version 1 could not express a zone outage, a slow or failing dependency, a shared pool, or a bound on retries.
`examples/incidents` has the seven cases. No speed was measured for this change.

| question | choice | rejected option, and why |
| --- | --- | --- |
| Several faults on one attempt | Lost request, then refusal, then injected error, then the handler | |
| What `service-delay` delays | Only a handler's response | Refusals too: an instance that is down is not slow. |
| Where the delay is stored | In the target specification, and on each `rpc` span | In the search options: `inject` and `replay` have none. |
| Hash | The first 8 bytes of SHA-256 | CRC32 is linear, so two paths may never collide. A custom mixer is harder to reimplement. |
| Extent of a bulkhead | One count for each name in the run; each call has its own limit; retries stay inside | One count for each instance: it cannot model a shared lock. |
| Ties at a bulkhead | Releases first, then one call at a time in path order | The counters' strictly-earlier rule rejects the second of two sequential calls, and admits all simultaneous ones. |
| A rejection that ties with an enclosing deadline or race | The rejection wins | Otherwise a deadline's result would not follow from its child's end time. |
| `critical` | Excuses only a failure result, and only if an attempt was sent to the service | Excusing by the fault set alone lets a fault that a run does not offer change its outcome, which makes the pruning of the oracle and the whole-run search unsound. |
| Counter minima after an excused failure | Not checked, as after any failure | A critical payment service could never be excused. |
| Bounds in the evidence | One `run_test` span kind with three measures | Hidden counters: a hedged attempt has no position for an addition. |
| What `--given` matches | The mesh's faults, without paths for a wildcard | The points of the fault-free run: under seed 0 it may reach only one zone. |

The guarded search models none of the new fault kinds or span kinds (`ModeledFeatures`). The planner sees the fault kinds in the options. A span kind
shows only in a trace, and is handled as a contract violation, so the whole-run search then no longer merges requests by their attribute tests.

## What failed

The first version kept the zone and host in the lineage's child specifications, whose codec drops them. The assumption that actions are
compared only by key was wrong: the prefix of a truncated span is compared with `equals`. Seed 291 of `Version2DifferentialTest` showed a needless fall-back.

## Campaigns on several flows and scopes

| question | choice | rejected option, and why |
| --- | --- | --- |
| What runs | One ordinary campaign for each flow, scope and given fault, related by their submission keys | The flow as a request attribute: scopes differ in k and filters, which one search cannot. A composite search in the state machine: it changes the log, the leases and the export, for no other answer. Neither was built. |
| What a part pins | Only its flow and the endpoints that it can call | The whole file: every part of a company would log all 1,000 services and 100,000 requests. |
| Where a given fault is | Outside the search. The worker adds it to each run, and the export to each set. | In the search's sets: every comparison of a size with k would need an offset. In the mesh: the evidence checks would see refusals that no fault explains. |
| How a command offers further kinds | The campaign names them, and each answer must declare them | Putting them in `all` from a first run: a cluster's client does not run the target. |

A plain span under `error` was first judged as the proxy's, which expects the result `503`. The comparison of a Python target with the equal mesh showed it.

## Critical services without the fall-back

The `run_test` of the critical services is false in every run of a scope without service-wide faults, so `CriticalTests` removes it from the evidence that the search sees.
Omitting the span in the emulator was rejected: with `outage` in scope, the guarded search would then list excused sets as failing. Removing the marks from a part's mesh was
rejected too: a replay on the original file would have another evidence digest.

One run each on `mesh generate --flows 1 --services 180 --points 1250 --request-count 1 --defects 0`, on 3 cores that other tests also used:

| scope | search | result |
| --- | --- | --- |
| `instances`, k=3 | guarded | complete in 213 experiments and 20 s |
| `zone-loss`, k=1 | whole-run | two of three zones complete in 150 s |

`Version2DifferentialTest` with `-Dversion2.cases=10000` agreed with the oracle. Most of those cases use the whole-run search.
