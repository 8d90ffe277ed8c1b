# Evidence from which each endpoint is learned once

This entry has the reasons for the format, and how the search uses it. docs/targets.md is the reference.

## The problem

On a target that only injects faults, the time of a campaign is set by the runs that show every rule. A rule is keyed by its handler's `input`, and holds
the `instance` of each attempt. Routing depends on the call path and the seed, so targets report the call path as `input`, and each seed has its own
lineage. playback.yaml therefore has 2,724 handlers to learn for 180 endpoints. A span that holds all attempts of a call also has the product of their
histories.

An earlier profile, not repeated here, took the 2,065 runs of one campaign on playback.yaml, and counted a greedy cover of the histories in them:

| key of a history | runs |
| --- | --- |
| Call path, with all attempts in one span | 1,520 |
| Call path, each attempt apart | 856 |
| Endpoint | 686 |
| Endpoint, each attempt apart | 377 |

## The format

Every present field keeps its meaning, so a target that adds nothing gets the same answer, and stored evidence digests stay valid.

```json
{"id": 7, "outcome": "pass", "structured": true,
 "promises": {"endpoint_behavior": true, "independent_attempts": true},
 "digests": {"client": "41c0", "services": {"shop": "9f2e", "bank": "07ab"}},
 "spans": [
  {"kind": "rpc", "name": "pay@1", "endpoint": "bank.pay", "payload": "", "input": "checkout/pay", "instance": "bank.1"}]}
```

### `endpoint_behavior`

An `rpc` span's `payload` is a digest of that part of its `input` which decides anything but routing. The fields of an attempt are then of two kinds:

| | fields | determined by |
| --- | --- | --- |
| **rule** | name, stage, offset, group, `endpoint`, `payload`, `timeout_ms`, `latency_ms`, and the callee's service | The caller's service, `endpoint` and `payload`, and the results of the earlier children |
| **route** | `instance` with its zone and host, and `input` | The seed, the caller's service, `endpoint` and `input`, and the attempt's name |

- All other spans belong to the rule. So seeds and call paths share rules, and only routes are learned for each.
- A handler without `payload` has the rule of its `input` and seed, as now. One unusual service thus costs only its own rules.
- A target that routes by the caller's zone, or by the number of the enclosing attempt, puts that into `input`.
- A target cannot make the promise if a retry's instance depends on why the earlier attempt failed, or if a caller's counter keys name the instance that it chose.
- A route that no run has shown is a hypothesis. It is never guessed.
- Shared rules can form a cycle, so the depth is not in their keys. The graph unfolds them along routes, which are finite.

### `independent_attempts`

A child named `NAME@N`, of any kind and alone in its stage, is attempt N of `NAME`. The promise is: once a span has started `NAME@(N+1)`, nothing that it
does depends on the results from `NAME@N` up to that start. Those results may still decide whether and when the retry starts.

The state that awaits `NAME@(N+1)` is therefore keyed by the state that awaited `NAME@N`, and by the retry's own rule fields without its offset. The
offset belongs to the edge. A rule becomes a directed acyclic graph, whose size is the sum of the attempts' histories. A policy such as "at most one retry
after a timeout" breaks the promise; such a target nests its attempts, and reports what it remembers as the nested span's result.

### `digests`

Each value covers the code, libraries, configuration and data of one service, or of the client. The configuration includes its replicas, their placement
and the latency of its network. The first answer of each process has the field, and a campaign pins it like `version`. With a baseline, a rule counts as
evidence if the digest of its service is unchanged, and a route if those of the caller and the callee are. All else is only a guess for planning.

### Checks

Each rule and route is a key with one value, so a second value is a contract violation, as now. An audit compares whole runs with their derivation.
It should prefer sets that use a rule under an `input`, seed or history in which no run has shown it, since only those test the new promises.

## Options for routes

| option | cost | decision |
| --- | --- | --- |
| Observe each route | The runs in the table below, for each seed | **Chosen.** It needs no description of the load balancer. |
| The target declares its hash function | No runs | It fits only the emulator, and is one more promise that can be false. |
| Each attempt lists the instances of its retries | Not measured | It does not cover fallbacks or the calls below them, so routes would still be hypotheses. |
| ldfi asks the target for a route | Not measured | That is a probe, which the user's target does not offer. |
| `input` becomes the payload, and a new field holds the routing key | As the first | It changes stored evidence digests and the `callee` of probes. |

`benchmarks/run RouteCoverage MESH...` packs dropped requests greedily, over all requests of a mesh, until no further drop shows a new route. The
architectures are from an independent generator, with its seed 7.

| mesh | endpoints | inputs | routes | runs |
| --- | --- | --- | --- | --- |
| playback | 180 | 2,724 | 4,725 | 14 |
| grpc-scatter | 190 | 2,743 | 6,491 | 17 |
| hystrix-cached | 192 | 5,996 | 7,076 | 32 |
| istio-layered | 186 | 2,758 | 6,804 | 45 |
| first-night-monolith | 211 | 5,050 | 6,576 | 41 |
| first-night-saga | 201 | 2,883 | 6,307 | 40 |
| first-night-dubbo | 186 | 3,100 | 7,566 | 47 |
| finagle-hydration | 177 | 10,372 | 12,274 | 47 |

The counts are deterministic. They leave out routes that only a crash or several drops together reach, and the planner knows every rule. So they estimate
the cost of a further seed, and are no bound. In a cold campaign the same runs also show rules.

`EndpointBehaviorTest` checks on 100 random meshes, across three seeds, that the emulator's traces give each of these keys one value. With the instance in
the rule, they contradict each other.

## How the search uses it

| option | decision |
| --- | --- |
| Key the graph's rules by endpoint, and look routes up while deriving | Every method of the solver would have to know routes. Not built. |
| Copy each alternative into the rules whose routes are known (`RuleSharing`) | **Chosen.** A copy has the key that a run would give it, so the solver is unchanged and each trace checks it. Independent attempts unfold into a tree again, so a rule takes at most 2,048 copies. |

Hypotheses that one run would settle have one key, so they get one witness. The baseline's facts enter the same tables, and need no mechanism of their own.

`CampaignBenchmark examples/playback.yaml --injection-only`, in lock step on 200 workers at the full price. Each row is one run on 3 busy cores, so the CPU times are rough.
Every completed answer equals the expected one. "Flat" is `--flat-attempts`. A batch is a wave of the workers, and its time leaves out the solver.

| attempts | promises | rounds | batches | experiments | s of batches | solver CPU s |
| --- | --- | --- | --- | --- | --- | --- |
| Nested | none | 7 | 7 | 1,028 | 282 | 84 |
| Nested | both, with a key for each hypothesis of each path | 6 | 6 | 888 | 245 | 55 |
| Nested | both, with shared keys | 6 | 7 | 964 | 281 | 37 |
| Flat | none | 14 | 14 | 1,724 | 594 | 452 |
| Flat | `endpoint_behavior` | 8 | 8 | 1,095 | 352 | 202 |
| Flat | `independent_attempts` | 7 | 7 | 1,028 | 316 | 76 |
| Flat | both | 6 | 7 | 950 | 307 | 42 |
| Nested, after a change to five services, with the baseline's digests | both | 3 | 3 | 508 | 127 | 10 |

Shared keys save solver time, and no run. The seventh batch is a few runs of round 5 that did not fit beside its confirmations; `ldfi run` shows no such delay.
There, with `--no-probes`, the cold campaign took 265 s in 6 rounds, and the changed one 129 s in 3, each once.

### What failed

- **A wrong answer from a stale key.** A hypothesis changes its key when its alternative becomes known and only its route is missing. The cached bounds kept
  the old key, so the search for the new one found nothing and a size was complete too early. `RulePromisesTest` showed it; the rule now counts as changed.
- **Counting the wave again before it is filled,** to avoid the seventh batch, changed nothing.
- **No guesses in the first round** would keep a warm start as small as a cold one. The digests are unknown until that round ends, and the sets that lose
  their evidence need a wave anyway, so the round still fills the workers once. Its results are 77 MB, against 8 MB for the whole cold campaign.

### Not done

- The tail: rounds 5 and 6 hold 125 and 15 packs. The depth of playback.yaml is 5.
- Planning a wave from the old lineage of a changed service. The second round repeats the experiments that first showed it, and at most one wave of them.
- Sharing between flows, and between the classes of untraced requests.
- A false promise that no run exposes stays unseen. After one that is exposed, the campaign continues with the whole-run search, not with unshared rules.
