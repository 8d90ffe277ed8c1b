# Guarded lineage for real services

## The problem

On the proxy's evidence the search runs nearly every combination: 142 experiments for the 15 points of the corrected example
at two faults. What would a real service have to report for the guarded search to apply?

## What the proxy cannot see

| the promise | what a service would report | how hard that is |
| --- | --- | --- |
| stages | Which earlier results each call waited for. | Easy for a retry library, which knows. A proxy sees only an order in time, and may take a race for a dependency. |
| results | For each branch, the value that the caller's code goes on with, reduced to a class: `ok`, `degraded`, `error`. | One span attribute, but only the author knows the classes. A status is not enough: two 200s with different bodies may lead to different calls. |
| `input` | A digest of what the request tells the handler, without ids and times. | Needs a schema for each endpoint. |
| counters | Every read and write of shared state that affects a decision or the check. | The hard one: caches, breakers, budgets and databases. |
| exact times | Configured timeouts, and nominal durations in place of measured ones. | True only while no real duration is near a timeout. A service could report its slack, and be opaque when that is small. |
| attribute tests | Each branch on the request. | Feature-flag clients already do this. `--class-by` is the manual substitute. |

## The trial

`benchmarks/run HttpLineageTrial` runs the real example through the proxy, and adds these reports to the evidence in steps.
The additions come from the trial's knowledge of the source; the services themselves were not instrumented. Two faults, no
packing, no audit, one campaign for each cell:

| reported | with the defects | corrected |
| --- | --- | --- |
| nothing | 62 | 142 |
| stages, inputs, nominal times | 62: contradiction, fell back to whole-run | 47 |
| and a span for each branch | 62: contradiction, fell back to whole-run | 23 |
| and the ledger as a counter | 17 | 23 |

All eight campaigns gave the same sets as the whole-run search: six, and none.

- Complete reports cut the experiments by a factor of 3.6 and 6.2 on 15 points. Branch spans halve what stages alone need,
  because the gateway's rule then sees four results and not every combination of attempts.
- Without the ledger, a dropped request and a dropped response of the charge look the same to the gateway, yet one run passes and
  the other fails. The search saw both, noticed the contradiction, and fell back.
- That was luck. It ran both because each was a witness at size 1. Hidden state that matters only under a pair of faults
  need not contradict anything, and then only the sampled audit stands between it and a false verdict.

## The decision

The HTTP target does not claim `structured`. The report that matters most for a right answer, shared state, is the one that neither
a proxy nor a tracing agent can supply or check. Teams that can supply it can write an external target.
