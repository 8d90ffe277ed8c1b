# An accepted failed check hid a later exit or outage

Found by an independent model tester.

**How it showed.** The same faults now also ended a process, and the night exited with 0. 0.3.0 reported the exit.

**Cause.** A failed check decided its set, and `FailedResponseWatch` gave it no window.

**Fix.** Such a set runs again on a new system, with a window and later requests. An exit, a call without trace context or a failed later response is joined with the
check's reason, just as if it had come first, so both orders give one id. The results of the later requests' checks are ignored: a check of global state would report the same violation again.
The first version did not run those checks, and a tester showed that one which ends a session then gave a false outage (`aCheckThatEndsASessionAlsoFollowsTheRequestsAfterAViolation`).
`ProblemKey` ranked such a pair by its exit alone; it is now a broken invariant.

**Tests.** `CombinedFailuresIT.anAcceptedViolationDoesNotCoverALaterFailure`, and `aViolationThatTheChecksOfLaterRequestsSeeIsOneFailure` as its control. The late effects of that
fixture now start from the first check, so load cannot reorder them. One window under load missed the untraced call, probably because a call during a check that uses a proxy counts as the check's own. Those cases now bypass the proxy.

**Cost.** One more restart and window for each set with a failed check, or `repeats` of them if a further failure shows.

## Defects that need several runs, or that only a later check sees

The window follows one run whose faults have ended, so a leak stayed behind the first finding. So did another violation of a later request.

- After that window, `FurtherFailures` repeats a single fault for up to 29 requests or one window. An exit is a further failure, and so is an outage that outlasts 65 s, unless as many requests without faults cause it.
  Before the window, those requests would open correct breakers. The 3 minutes of a passing set's burst would delay each finding too long, so a slow leak may still stay hidden.
- The check of the later request counts if its reason differs from the one that the first run's check gives at the same moment. A check of global state gives both the same.
- The experiment that confirms a finding no longer repeats a window that has shown nothing, which pays for the burst.

The tests are `HiddenFailureSimulationTest.aLeakUnderTheFaultsOfAFailingSetIsPartOfItsReason`, `aQuotaIsNoLeakUnderTheFaultsOfAFailingSet` and `CombinedFailuresIT.anotherFailedCheckOfALaterRequestIsReported`.
The first replaces an expected failure on real processes, which passed too, but took 346 s on busy cores.
