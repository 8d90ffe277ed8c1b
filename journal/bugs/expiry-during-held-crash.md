# State that expired during a held crash was a finding

- **Found by:** an independent model tester.
- **Symptom:** A finding for the crash of an optional service, from a one-time code that expires anyway.
- **Cause:** A held run lasts two windows, and its control lasted one. The simulation showed the same for a run with a timeout.
- **Fix:** A failed check gets a control of the same age since the request began. Any other failure of a held or delayed run gets that watch without faults. See [the decision](../recovery-after-faults.md).
- **Test:** `RecoverySimulationTest`, `stateThatExpiresWithoutFaultsIsNoFinding` and `aFailureAtAFixedAgeIsNoFindingOfAHeldCrash`.
- **Later:** On a busy machine the reproduction was flaky, since the repeated checks of a series were slower than those of its control. They now get the control of their age too (`stateThatExpiresDuringSlowChecksIsNoFinding`).
