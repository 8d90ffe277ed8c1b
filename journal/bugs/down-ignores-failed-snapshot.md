# `cluster down` reported success without a snapshot

- **Found by:** an independent model tester.
- **Symptom:** On a full or slow disk it exited with 0, and no coordinator had written its snapshot.
- **Cause:** `Shutdown` checked nothing.
- **Fix:** It compares the latest snapshot of each active coordinator with the commit mark from before the signal, names those that lack
  one, and exits with 3 if all do.
- **Test:** `LocalNodesIT.downFailsIfNoCoordinatorWritesItsSnapshot`.
- **Cost:** A new exit code.
- **Notes:** A status file from the node was not used: it cannot be written on a full disk, and earlier releases write none.
