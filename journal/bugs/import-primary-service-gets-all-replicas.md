# A Service that selects one pod got all replicas

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** With the selector `role: primary`, or the name of one pod, the crash of the only endpoint passed.
- **Cause:** A selector that matched no pod template was dropped.
- **Fix:** A selector that only adds labels to the callee's template gives one assumed replica.
- **Test:** `TrafficSelectionTest.aServiceThatSelectsSomePodsGivesOneReplica`.
