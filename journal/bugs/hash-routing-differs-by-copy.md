# A crash that met no call passed, if routing depended on the ports

- **Found by:** an independent model tester.
- **Symptom:** Two of five campaigns missed a pair.
- **Cause:** A crash never had to fire, and one copy's routing was taken for all.
- **Fix:** The same copy must call the replica without the crash. If copies differ, the search starts again with one.
- **Test:** `PassEvidenceIT.theCrashOfAReplicaThatThisCopyDoesNotCallIsNoPass`.
- **Cost:** One restart and run for each crash of a replica with fixed routing. On a cluster such a set is flaky.
