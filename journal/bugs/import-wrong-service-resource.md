# A call got the failover, port or pods of another Service

- **Found by:** an independent model tester.
- **Symptom:** A headless host failed over, a TCP port had HTTP retries, and a Service with another name selected no pods.
- **Cause:** All Services and ports of a callee were treated as one. The rework of the importer had introduced it.
- **Fix:** The traced host and port select them, and the remaining ones are alternatives.
- **Test:** `ConfigPrecedenceTest.theServiceAndPortThatACallNamesDecideItsRetries`, `theOnlyServiceOfAWorkloadSelectsItsReplicasUnderAnyName`.
