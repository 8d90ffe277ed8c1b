# The leads on the JUnit library and on target commands

An independent model tester of 0.6.0 left these leads, and the project's records had three open rows. This is what became of each.

| lead | result |
| --- | --- |
| `getRandom` gives two invocations one key | The manual and the message for differing runs now name a counter for ids. |
| A misspelt counter in Python passes | [Fixed](bugs/python-misspelt-counter-passes.md). |
| A null input, or an `Error`, behind a fallback | [Fixed](bugs/junit-fallback-hides-error.md). |
| A breaker ignores a duration that code passes | Fixed: `SimulatedBreaker.recordOutcome` records it. |
| `@LdfiTest` on a test template | Refused with its alternatives (`EscapedRunsTest.testTemplateIsRefusedWithItsAlternatives`). |
| `INCOMPLETE` without the fault set | Fixed for `@LdfiTest` (`EscapedRunsTest.blockedHandlerFailsOnlyItsOwnTest`). Without JUnit, `SimulationTarget.findAbortedRun` has the set. |
| An `rpc` span that ends before it starts passes | Refuted. The whole-run search predicts nothing from times, and in a structured trace such a span withdraws the predictions. Both were run. |
| `setAuditCount(-1)` | It is an input error. |
| A `ThreadLocal` or a mutable enum counts as immutable | Fixed in `Captures` (the enum is in `EscapesTest.stateOutsideTheCapturedFieldsIsNotPredicted`). |
| Resilience4j 1.x breaks every test | Fixed: a simulation runs with 1.7.1 on the class path. |
| The JIT drops an exception's message | Fixed (`CallContextTest.reasonOmitsAMessageThatCompiledCodeDrops`). |
| A warm start keeps a stale latency | [Fixed](bugs/warm-start-keeps-callee-latency.md). |
| Resuming `SimulationCommand` | Refuted: a campaign that was stopped after 20 experiments and resumed ended like a whole one, with 194 experiments and one finding. |
| TestNG's soft assertions are lost | [Fixed](bugs/junit-soft-assertion-lost-on-exception.md). |
| A mutable enum from `valueOf` counts as stateless | Fixed: its lookups and its methods are checked as a static field is (`EnumStateTest`). A direct access to a field of a constant that a library has looked up is not seen. |
| `StructuredTaskScope` is not refused | Confirmed on JDK 25, where a class of `jdk.internal` starts the thread. It is refused now. The build's JDK 17 lacks that API, so there is no test. |
| `exceptionally` runs after a crash | Fixed for a stage that the handler adds after the one that crashed (`MidRunCrashesTest.fallbackOfAFutureDoesNotRunAfterACrash`). Skipping `finally` blocks too [was built and undone](bugs/junit-finally-runs-after-crash.md). |
| JDK 21 and later | The module's tests pass on JDK 25. So do 36 model-written cases with Guava, Truth, Failsafe, Caffeine and Mockito 5.20, with its agent first and in a parallel suite. On JDK 21.0.10, its tests passed without those of the jar and the random programs, which were not run. |

## A rare breach of a promise can pass

No fix is possible. Take an honest target, and any fault set that a passing campaign has not run. A second target that fails under that set, and equals the first otherwise, gives the campaign the same
answers, so it passes too. Only running every set excludes it, and a target gets that by declaring no promise. No new independent targets were written for this entry.

## "No stable order" under a mid-run crash

Handlers see a shared object in the order of their calls, and a crash in the order of virtual time. Let a slow branch call the shop at 20 ms, and let a later branch call it at 0 ms only if
it sees the slow call's effect. A crash during the fast call prevents the slow call, and so its own cause. No run satisfies both orders, so no choice of passes can give a
verdict (`MidRunCrashesTest.crashThatPreventsItsOwnCauseGivesNoEvidence`). Keeping the crash of an earlier pass would report a crash that no attempt explains.

Three ways to end the cycle after 20 passes were built. Each gave random program 149 a verdict. Each failed on the program above, with `crash-during` and one fault:

| attempt | result |
| --- | --- |
| Keep pass 20 | `NO_BUG`, on a pass whose reads contradict its own events |
| Keep pass 21 | A false finding: "no handler under a delivered request" |
| Run the parallel branches in reverse order | `INCOMPLETE` again. The order also changes what handlers see before the fault fires, which the search relies on. |

A scheduler with a thread for each handler would remove the first order. That changes what each existing test with a shared object sees, and was not attempted. The bug stays open, and gives no wrong verdict.

## A named file that only runs with faults write

A file's metadata does not name its writer. Nor does inotify, fanotify needs privileges, and a scan of open descriptors misses an append that has closed its file. So the target's write equals a deployment
in place. Repeating the experiment, to see whether the file changes again, was rejected on paper: a target that writes a row once would still be refused, and a copy in progress would count as
output and let two builds into one verdict.

A rule that takes an append to a data file for output was built. It passed the expected failure. It also accepted a deployment that appends to a rules file: an existing test failed, and a campaign ran two builds and ended as
nondeterministic, where it now ends with exit code 2 and the file's name.

No rule on the file can do better. Take a target that appends a row under one fault, and one that writes nothing while a deployment appends the same row at that moment. The contents, times and answers are equal. The first campaign should pass, and the
second must not, since its later processes read another build. Only the writer's identity tells them apart, and that needs a tracer or a private mount around the user's command. The bug stays open, and `touch` declares the output.
