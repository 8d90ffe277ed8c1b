# Two broken fallbacks shared a finding id

Found by an independent model tester.

**How it showed.** Without its cache, a shop called `pricing`, which answered 500. That was accepted. Then `pricing` was repaired and `stock` broke, and the night exited with 0.

**Cause.** Without structure, `FailureTracer` prefers the call that a fault has hit, and the fallback is no part of the cause.

**Tried, and undone.** On real services, the reason named the calls that no run without faults makes, and that answered 5xx without a fault. That separated the two, but a tester showed three regressions:

- `/prices/france` and `/prices/japan` gave two ids. Naming only the service repaired that.
- An error report whose answer the caller ignores changed the id when it failed. No trace tells it from a fallback.
- A correct fallback that used the crashed database was blamed.

It also missed fallbacks that time out or close the connection. No fix was written for target commands, whose evidence is judged without a run to compare it with.
Blaming each failed call after the faulted one would put an optional call that always fails into every id.

**Tests.** The expected failures are `FailedResponsesIT.twoBrokenFallbacksOfOneCallAreTwoFindings` and `AcceptanceScopeTest.acceptedBrokenFallbackOfACommandDoesNotCoverAnother`.

**Closed for the build.** The ids are unchanged, but fault sets and symptoms now decide the exit code (../acceptance-pins.md). `PinnedAcceptancesTest` replaces the expected failures on ids.
