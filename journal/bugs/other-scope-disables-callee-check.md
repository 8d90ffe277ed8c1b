# A pin from two scopes covered a step that calls another service

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** A double charge at `bank` that was accepted in two scopes covered one at `wallet`.
- **Cause:** Callees were not compared if any profile had no links. That was meant for former lock files, but a profile with only service faults has none either.
- **Fix:** Every path for which some profile has a link is compared.
- **Test:** `PinnedCountsTest.pinOfAScopeWithoutCallsHidesNoOtherCallee`.
