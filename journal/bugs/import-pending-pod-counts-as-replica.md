# A pod that anti-affinity leaves pending counted as a replica

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** Three replicas in two zones got `zones: [a, b, a]`.
- **Cause:** Required anti-affinity was read as `maxSkew: 1`.
- **Fix:** The service gets one replica in each known zone, and the others are listed.
- **Test:** `TrafficSelectionTest.aPodThatAntiAffinityLeavesPendingIsNoReplica`. A row of `ConfigImportTest` had expected the pending pod.
