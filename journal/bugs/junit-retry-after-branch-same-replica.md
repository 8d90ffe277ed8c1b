# A retry after a failed branch went to the same replica

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** A correct failover got the finding `crash:bank.0`.
- **Cause:** Only branches counted failed branches, and they ignored their handler's attempts.
- **Fix:** Both share one `ReplicaRotation`. A first attempt used the services that a branch really called; the branch's result does not show them, so 5 of the random programs lost their prediction. The rotation now uses only what the handler has seen.
- **Test:** `CallContextTest.eachAttemptGoesToTheNextReplica`.
