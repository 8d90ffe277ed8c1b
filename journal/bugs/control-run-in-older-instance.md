# An older instance ran the control of a failure in a fresh one

- **Found by:** a model developer, from the code.
- **Symptom:** After a bad deployment, the new instances of a target answered every experiment with a violation. If another slot released an older instance at
  that moment, the control run passed in it, and the failure counted as a confirmation.
- **Cause:** The control run took the instance that was released last.
- **Fix:** After an answered failure in a fresh instance, the control run takes that instance or, if another slot has it, a fresh one.
- **Test:** `ExperimentRunnerTest.aFailureInAFreshTargetGetsNoControlRunInAnOlderOne`. It was not reproduced with real processes.
- **Cost:** One more start of the target if another slot has taken the instance.
