# Code that runs only once an instance is marked down got no further fault

- **Found by** a model that fixed [the single-fault case](../replica-marked-down.md).
- **How it showed.** PASS at two faults, although the crash of a fallback service failed every request while the primary was marked down.
- **Cause.** Only sets that take down instances of one service had a delayed request, and the calls of that run were discarded.
- **Fix.** Those calls are injection points, and each set with a fault in a whole instance gets a delayed request. A fault in a call that two such runs made must fire, or its set is flaky.
  Delaying only the supersets of sets with new calls would miss a defect behind equal calls, as in a balancer with one healthy replica. Only `stateless` systems get that saving.
- **Test.** `LaterRequestsIT.aCallThatOnlyFollowsFailedHealthChecksGetsItsFault`, and the tests of `health_fallback` in `RetainedEvidenceIT`.
- **Cost.** Two windows for each such set and position. The tutorial's last campaign, with a window of 1 s, took 151 s in place of 146 s, in one run each on three busy cores.
- **Open.** A delayed request gets no repeats, so a defect there that shows in only some requests can pass (`aFailureInEveryFifthRequestAfterFailedHealthChecksIsNoPass`, an expected failure).
  A run ends its faults before its check, so each of 29 repeats would need its own window. That was not built.

With the default window, one campaign on replicated services with state took 11m33s after this change and others, and 3m07s before. Each ran once, on a busy machine.
