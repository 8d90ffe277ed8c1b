# `cluster down` missed nodes without a pid file

- **Found by:** an independent model tester.
- **Symptom:** A node whose JVM was starting ran on. With a read-only cluster directory, all did.
- **Cause:** Only locked pid files counted.
- **Fix:** `NodeProcess` finds the JVMs by their command lines, and resolves `--dir` as each process does. A node that survives SIGKILL
  fails the command.
- **Test:** `LocalNodesIT.downStopsANodeWithoutAPidFileAndNoNodeOfAnotherCluster`.
- **Cost:** Scans of `/proc`.
