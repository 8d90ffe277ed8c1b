# Java handlers as a target

## The problem

Testing 43 lines of Resilience4j code took a port of a Python helper of 105 lines, and a hook in the production code. Its promise left out a circuit breaker's state, and gave a false pass.

## The design

Handlers run depth first on one thread, each with its own virtual clock. Every call is a stage, so ordinary sequential code gives structured evidence. That is sound only if a handler keeps no
state. Nobody has to promise this: `Captures` follows the fields of each service and branch, and one mutable object makes the evidence unstructured. Static fields remain the user's promise.

| option for shared state | result |
| --- | --- |
| Mark a stateful handler as opaque | Wrong. An opaque span must still repeat after the same history of its callers, and a sibling can change its state. The search reported a broken promise in 6 of 24 random programs. |
| Make only the rest of a handler opaque, from its first mutable branch | Built and dropped for the same reason. |
| Unstructured evidence | Chosen. 90 random programs equal the exhaustive search, without an audit. |
| Show a breaker's window as counters | Added later, for breakers and bulkheads; see below. |

Resilience4j 2 has a public hook for the sleep of `Retry`, so its backoff takes virtual time. Its jitter uses `Math.random`, which has no such hook.

## Numbers

Each is one run on 3 cores of a machine with a load of about 30, at k=3.

| system | experiments | time |
| --- | --- | --- |
| The breaker case, 3 findings, whole-run | 2,302 | 2.8 s in the test; 7.1 s for `mvn test` |
| 20 services, 208 points, 3 or 4 calls in a handler | 1,215 | 10.3 s with the JVM's start |
| The same without packing | 2,886 | 14.8 s |
| 20 services, with 20 calls in each of 4 handlers | over 11,000 without packing, on 3 threads | unfinished after 30 s |

The last is slow probably because a handler's rule has an alternative for each combination of its children's results. A mesh avoids that with a nested span for each call.

## Breakers and bulkheads

A breaker that is used depth first has three defects: it reads the real clock, it sees overlapping calls in the wrong order, and the search cannot see it. A bulkhead never saw two calls overlap, so it never rejected one.

| option | result |
| --- | --- |
| Keep the depth-first order, and report counters beside it | Rejected on paper. The solver orders additions by time, so its predictions differ from runs with overlapping calls. |
| A model of the window in counters, and the real object when the model ends | Rejected on paper. A run would have two semantics, and the whole-run search could skip a set that changes which one applies. |
| A thread for each handler, and a scheduler | Not built. It costs a context switch for each call, and a replay would leave the test's thread. |
| Record the operations on a timeline, replay them into a new real breaker, and repeat the pass until all reads were right | Chosen. One semantics, with half-open states, slow calls and time-based windows. Without overlap it takes one pass. |

Counters only explain the decision. They determine it while too few calls have failed, or while even all successes would leave the last window over the threshold. A timer span covers everything that
depends on time. Any other state marks the run as unstructured; the search must run such a state to learn it, so it cannot be predicted wrongly. Counters see only strictly earlier additions, so recording takes 1 ms.

With another mutable object in overlapping handlers, the passes need not have one fixed point. They are deterministic, and end with an error after 1,000.

- 400 random programs with breakers and bulkheads equal the exhaustive search without an audit, and 230 of them stay with the guarded search. With the tests of the counters removed, 11 of the first 24 fail.
- The breaker case takes 605 experiments with its audit, in place of 2,302.

## Later numbers

On 2 reserved cores of a machine with a load of about 90.

`TwentyServicesTest` has 188 points within one fault and at least 373 within two. It takes 653 experiments, and 6.7, 6.7 and 7.5 s for `mvn test` in another project. It is a new system, so this is no speed-up over the 10.3 s above.

Filibuster's examples, without an audit. The time is that of a campaign in a new JVM, three times; a warm JVM takes 0.2 to 0.5 s.

| example | published | crash, drop and error, k=3 | the same, k=8 | default kinds, k=3 | time |
| --- | --- | --- | --- | --- | --- |
| Audible | 31 | 24 | 24 | 15 to 17 | 1.3 to 1.4 s |
| Expedia | 17 | 13 | 13 | 7 | 1.3 to 1.6 s |
| Mailchimp | 134 | 41 to 47 | 49 | 17 | 1.5 s |
| Netflix | 1,603; 4,670 with its bugs | 349 to 406 | 2,424 | 114 | 2.3 s |

The default kinds look best, but miss the two bugs that need an error response. Filibuster has 3 to 6 faults for each call, and these runs have 3. Expedia cannot go lower: the handler sees each of 3 by 3 pairs of results.
A first test asserted 15 runs for Audible, and failed with 17, because packing depends on measured times.

## A misspelt counter

Only `@LdfiTest` compared the asserted counters with the incremented ones, after the campaign. No single run can decide it, since a correct counter may be reached only under faults.

| option | result |
| --- | --- |
| An error in any run that increments a counter without a maximum | Rejected: it breaks correct programs of 0.5.0. |
| A rule on the spans of every target | Rejected: meshes and breakers have counters that nothing tests. |
| A coverage gap that a worker opens, and that any increment closes | The last discovery won, so a worker that had not seen the increment opened it again. |
| The same, with a closure that is final | Chosen. The result does not depend on the order of the workers. |

## Two runs that differ

The coordinator has only digests. A worker that declared the difference itself would end a campaign for a failure that a broken or stalled machine caused. So `RecentRuns` only adds the first differing
span to the coordinator's message. That needs both runs in one process, so a cluster still prints two digests.

## Jitter

Resilience4j 2.1 to 2.4 calls `Math.random`, and a `Retry` that a handler creates is visible only through its sleep.

| option | result |
| --- | --- |
| Remember the first duration of each backoff | Rejected on paper: a replay in another process would differ. |
| Replace the JVM's generator | Rejected on paper: compiled code may hold the old one as a constant. |
| Seed the generator whenever a handler goes on | Rejected on paper: two invocations would draw one idempotency key, and a double charge would pass. |
| Find the positions where a draw precedes a backoff, and seed only those in a further pass | Chosen. It reads the generator with `sun.misc.Unsafe`; without that, jitter gives no verdict as before. |

The breaker case takes 613 experiments without jitter and 618 with it, for the same three findings.

## Mid-run crashes

A crash is an event on the timeline of the breakers, so a handler that ran first sees it in the next pass. `crash-before` needs steps, so an empty span precedes each call and increment of a handler.
Those spans changed neither the ids nor the experiment counts of Audible and Netflix, and `TwentyServicesTest` took 5.9 s with them and 6.3 s without, in one run each.

Of 200 random programs with these faults, 199 equal the exhaustive search. Seed 149 gets no verdict: its overlapping handlers share a counter, which they see depth first, so the passes have no fixed point.

## Half of Filibuster's executions is below the limit

Filibuster injects two exceptions and one to four statuses into each call: 38 single faults in Audible. These runs inject `crash`, `drop-request` and `error`, which are its two exceptions and one status, up to
three at once, with no audit. The count is of distinct fault sets. Each handler reads which failure it got, and a run shows one path of each handler, so an exact search must run each path once.

| example | target | runs | limit | how the limit is counted |
| --- | --- | --- | --- | --- |
| Expedia | 8 | 13 | 13 | 1 without faults, and 3 failures of the first call times 4 results of the second |
| Audible | 15 | 24 | 22 | 1 without faults, and 3 for each of the 7 calls whose failure ends the request. The 3 failures of `stats` fit into other runs. |
| Mailchimp | 67 | 47 | | |
| Netflix | 2,335 with its bugs | 406 | | |

Without `error`, Audible's limit is 15, but its bug needs that fault. On 2 idle cores and in a new JVM, three runs each took 1.7 s for Audible, 1.5 to 1.7 s for Expedia, 1.8 to 1.9 s for Mailchimp and 3.6 s for Netflix.
Expedia loads 4,350 classes, so 1.5 s is the JVM's start. Netflix spends the rest in a solver that is not compiled yet. Its cold first runs also make the search pack, which costs 9.4 CPU seconds and 406 runs, against 6.6 and 349 without packing.
