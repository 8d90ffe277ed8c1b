# A check that cleans up gave a false outage

Found by an independent model tester.

**How it showed.** `expect.command` also closed a session. With two requests, a double charge was reported with "a later request without faults fails".

**Cause.** The requests [after a failed check](accepted-check-hides-exit.md) skipped their checks, so the first left its session open.

**Fix.** Those checks run, and their results are ignored.

**Test.** `CombinedFailuresIT.aCheckThatEndsASessionAlsoFollowsTheRequestsAfterAViolation`.
