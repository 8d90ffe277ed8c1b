# Anti-affinity to another application spread the replicas

- **Found by:** an independent model tester.
- **Symptom:** Each zone outage passed.
- **Cause:** `labelSelector` was not read.
- **Fix:** A constraint counts only if it selects the workload's pods, and a spread constraint no others.
- **Test:** `ConfigPrecedenceTest.aConstraintSpreadsOnlyThePodsThatItSelects`.
