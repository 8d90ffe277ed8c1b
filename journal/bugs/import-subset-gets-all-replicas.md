# A route to one subset got the replicas of all

- **Found by:** an independent model tester.
- **Symptom:** The crash of the only pod with traffic passed.
- **Cause:** Destinations and subsets were not read.
- **Fix:** A service has the replicas of the smallest subset that a call may reach.
- **Test:** `ConfigPrecedenceTest.aCallReachesOnlyTheReplicasOfItsSubset`.
