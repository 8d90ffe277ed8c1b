# The design of the judge of real services

63 of the 86 files of `targets/http` formed one dependency cycle, seven control experiments were written separately, and a fix often caused the next bug.

| step | what it replaced | how it was checked |
| --- | --- | --- |
| Ten packages in a fixed order | One package. The largest cycle outside the proxy now has 7 files. | `ArchitectureTest` |
| `SystemProfile`, an immutable set of facts | Three flags and five collections in three classes | The integration tests |
| `Scenario`, `ScenarioExecutor` and `History`, with `removeFaults` as the one control operator | The hand-written sequences of `PhaseRunner`, `FailedResponseWatch` and the controls of the windows | 152 simulated systems gave equal findings, gaps and virtual times before and after |
| `Decision.Severity` | Separate comparisons of failures with flaky outcomes | The same |

Equal virtual times are a strict test: one more request, restart or wait changes them. The simulation has one copy and one request, so it does not cover shared windows or other requests.

## Options

- **One scenario for a whole window.** Rejected: a shared window interleaves several experiments, and drops members as they fail. `QuiescenceBatch` keeps that loop, and uses scenarios for its set-up and its controls.
- **Conditions as steps.** Rejected, since that makes a programming language. The executor keeps its state, so the judge can choose the next scenario from a history.
- **Logging every fact.** Rejected: a fact such as `IdleFailure` excuses failures, and a broken worker would pass its excuses on to the others.

## What was not reached

The review expected 3,000 fewer lines. The code grew instead, by imports, package descriptions and the steps: the controls had been short, and every rule that remains answers a reproduction.
Names, settle times and failures are still mutable stores, and `RunExecutor` still learns settle times while it runs.

The proxy had a cycle of 19 files. Its hub named the handlers that use it, and two nested types. With the handler passed in and those types in files of their own, the largest has 8, which `ArchitectureTest` holds at 10.
A search for repeated lines found 34 pairs in the packages, nearly all declarations and none longer than twelve lines. So 3,000 lines can go only with rules.
