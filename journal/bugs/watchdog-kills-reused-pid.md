# A watchdog killed an unrelated session

Found by an independent model tester.

**How it showed.** A `start` command forked a daemon and exited, and another session got its pid. When ldfi was killed, that session got SIGKILL.

**Cause.** Only `ProcessTree.close` checked for a reused pid.

**Fix.** The watchdog compares the start time of the pid's process with the one that it read first. It still finds the daemon by its environment.

**Test.** `ProcessTreeTest.aSessionThatReusesThePidSurvivesTheKillOfTheJvm`, which needs pid namespaces.
