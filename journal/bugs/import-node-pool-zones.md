# Replicas were spread over zones in which their pool has no node

- **Found by:** an independent model tester.
- **Symptom:** A zone outage passed.
- **Cause:** Only the zone labels of a `nodeSelector` were read.
- **Fix:** Other labels are matched against the Node resources.
- **Test:** `ConfigPrecedenceTest.aConstraintSpreadsOnlyThePodsThatItSelects`.
