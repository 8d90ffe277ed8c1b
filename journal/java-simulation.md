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
| Show a breaker's window as counters | Not built. It would give the fast search for that one class. |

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
